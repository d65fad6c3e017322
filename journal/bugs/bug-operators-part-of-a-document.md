# A killed audit left part of the balances

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A process was killed while it wrote 128 MB as `audit --write-balances` does, and left the first 4 MB under the file's name. The first rows of a CSV of balances are a sound CSV,
so a network could have been founded on them.

**Cause.** `writeDocument` wrote in place, and removed the file only after an error.

**Fix.** It claims the name with an empty file, writes and syncs a temporary one, and renames that. It makes no hard link, since approvals may be written to a stick that has none.

**Test.** `TestADocumentHoldsNothingUntilAllOfItIsOnDisk`.

**Cost.** A crash can leave an empty file and a temporary one, which the operator removes.
