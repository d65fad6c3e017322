# One small reply from any listed gateway exhausted a wallet's memory

**Found by** a reviewer of commit 59b8f94.

**How it showed.** 8 KB of gzip grew a Go client's heap by 1.2 GiB, and 117 KB made Node abort.

**Cause.** Every reply was allowed the size of a block, and the number of values in it had no bound.

**Fix.** In Go and TypeScript a reply has at most 32 MiB and 131,072 values, plus what a checked header's count of transfers adds. Of one gateway's replies that exceed 256 KiB and four times their request, one is read at a time, so 64 open posts cannot multiply the bound.

**Test.** `TestAReplyIsBoundedInBytesAndInValues`, `TestLongRepliesOfOneGatewayAreReadOneAtATime`, and their twins in `replies.test.ts`.

**Cost.** Long replies from one gateway wait for each other. A client that knows only the genesis cannot read a first proof with more than about 300 changes of 200 signers; it needs a shipped list.
