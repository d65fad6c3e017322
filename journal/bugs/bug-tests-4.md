# A hedge hid a planted bug on a busy machine

**Found by** a reviewer of commit 59b8f94, by repeating and fuzzing its tests.

**How it showed.** The planted bug "a false link of a rival ends the search" survived 1 of 609 runs on busy cores, and 42 of 480 with stalls forced.

**Cause.** `TestAFalseLinkOfARivalIsPassedOverForTheNextPeers` checked only that both peers were asked. If the process stalls for 150 ms, a hedge asks the second peer whatever the first said.

**Fix.** The test also requires that both peers rest as liars. No product code changed.
