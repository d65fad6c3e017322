# A planted bug survived by a lucky draw

**Found by** a reviewer of commit 59b8f94, by repeating and fuzzing its tests.

**How it showed.** `make mutants` failed about one run in 45. The planted bug "strangers are asked as often as signers" survived 8 of 352 runs.

**Cause.** `TestStrangersAreAskedOnlyAfterTheSigners` fetched one block. Peers are drawn at random, so with the bug the few that were drawn could still all be signers.

**Fix.** The test fetches 20 times, and holds each fetch to the same two assertions. No product code changed.
