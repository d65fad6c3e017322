# Changing the rules

**The problem.** No rule could ever change. A node given a block under new rules would have called it invalid, and accused its producer.

**Chosen:** the rule version is a setting, so it changes at a signed height. A node that does not know it stops there. Two places enforce that,
since each alone leaves a gap: the chain holds no later block, and the voting rules are never told of that tip, because a signer signs a
decided block without holding it.

| For knowing who is ready | Verdict |
|---|---|
| Signal in votes, and count on the chain | Proved, but it changes every vote for something asked once a year, and a signal is still only a signer's word. |
| Let an approval mean ready | Approval is a person's act on another machine, and says nothing of producers. |
| **`submit` asks each node** | It already dialled the new signers. The question has a frame of its own that must never change. |

**How to test it with one version.** We nearly invented a second rule version only to have one. The drill would then have needed a
switch that makes the program play its own past, and the code under test, the stopping, would not have been what ships. So the lab plays
the *next* release, and the signer that is left behind is the real program. What that cannot show is a real difference in rules or frames
between two releases. The first release that has one should run the drill against the last one's binary.

A data folder's format is in the name of an empty file, so a migration ends with one rename, and a crash repeats the step that was under way.
