# Nodes that had run on another genesis hung for ever

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

This is [the same bug as rules-9](bug-rules-9.md), seen on real processes: every node ran, no block came, and the doctor named signers that were up as missing.
That page has the cause, the fix, the tests and the cost.
