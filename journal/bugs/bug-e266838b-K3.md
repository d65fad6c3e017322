# A mistaken rollback destroyed a signer's votes

K3. Found by the upgrade test, and listed by a model that read the journal of e266838b and wrote none of the code.

**How it showed.** After the switch to rule version 4, 792f9efc was started on a signer with an empty `data`. It replaced the vote journal. On over 30% of the weight that is a lost quorum.

**Cause.** That release takes a record that it cannot read for damage. [Nothing in `votes` can make it refuse](../no-maintenance-window.md), and the next release must still open the folder.

**Fix.** It replaces a file by renaming a new one over it. So at each start a node gives the journal and the guard's file second names, as hard links. If it later finds a record of lost votes with no vote in it, it puts the linked files back. It does so only if both are sound, neither is a copy, and the journal has the highest block that any guard's file has signed. When this release finds the votes lost, it first drops the links.

A second journal would also have worked, for one more sync with every vote. Links cost nothing.

**What is left.** A signer that has never run this release, or whose file system has no hard links, has no second names.

**Test.** `TestVotesOutliveAReleaseThatCannotReadThem`.
