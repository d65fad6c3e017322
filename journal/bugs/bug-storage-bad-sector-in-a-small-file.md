# A bad sector in a small file stopped a node at every start

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On real processes, a page of `data/finality/precedents` could not be read. The node exited at each start, with no word of what to do, though it passes over the same file with a flipped bit.
So it did for `final` beside that file, for a gateway's `data/witness`, and for the files in `votes`.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** A failed read of `precedents` now counts as damage, since the node can work all of it out again. The other files hold what cannot be worked out, such as a halt or a vote, and a disk that is away for a moment
must not make a node forget those. So the node still refuses to start, and now says which file or folder to delete if the failure lasts.

**Test.** `TestABadSectorInTheCheckpointStopsNoStartAndOneElsewhereSaysWhatToDo`.

**Cost.** None.
