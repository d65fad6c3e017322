# While no block came, a change never reached a node that had missed it

**How it showed.** Two of four signers were full, so payments had stopped. Their replacement was submitted, the producers restarted, and the new signers started. The change never took effect,
and the full signers opened turn after turn, which filled the other disks by over 1 GB an hour.

**Found by** a tester of the fixes to the core, on real processes.

**Cause.** A change was passed on when it was offered, and after blocks. [Saving it](bug-switches-forgotten-in-restarts.md) helps a node that restarts, but not one that was down when it was offered.

**Fix.** While no block comes, each node passes on the changes that it holds every 8 s.

**Test.** `TestAChangeThatEndsAStopReachesThoseWhoWereAwayWhenItWasOffered`.
