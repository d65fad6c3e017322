# The base role advised an empty data folder, which can stop the chain

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The base role was started on data of a later release, or with the wrong genesis. Its error said to set `data` to an empty folder, and so did the guide to rolling restarts.
That folder is the only copy of the simulated base chain. With an empty one, [a chain that stops stays stopped](bug-finality-base-role-went-back.md).

**Cause.** All roles shared the text, and every other role fetches its data again.

**Fix.** The base role's errors, and the guide, say to keep its data.

**Test.** `TestTheBaseRoleIsNeverAdvisedToStartOnAnEmptyFolder`.
