# `cancel` called a rekey rejected while its change was in effect

recalls-6 was found by a model that tested the fixes to e266838b and wrote none of the code. Two transfers carried one approval, and the second was confirmed. `cancel` of the first said "rejected (cancelled)" and exited with 0.

**Cause.** The check took any change of that generation for the approval's end.

**Fix.** After the last check, and before the report, each rejected rekey is compared with the account's keys. If they are the change's, or do not show whose that generation was, the command says so and fails. See [the design](../what-cancel-means.md).

**Test.** `TestCancelCallsNoRekeyRejectedWhoseChangeWasMade`.
