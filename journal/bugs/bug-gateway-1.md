# One address could make a gateway take all the machine's memory

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A stranger left 28,800 waits open whose URLs were 90 KB long. They were charged 43 MiB, and the gateway grew to 2.6 GiB.

**Cause.** A request stops being charged for its URL when it begins to wait. But a wait for a receipt kept the parsed query, and a submission kept
`known_signers`, which was a part of the URL's own bytes. A wait or a stream could also keep the last head or page that it had read.

**Fix.** `known_signers` is copied, and ignored if it is too long to be an id. A wait keeps no query, head or page.

**Test.** `TestAWaitIsChargedForAllThatItKeeps` weighs the heap.

**Cost.** None.
