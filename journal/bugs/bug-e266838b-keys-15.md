# A change of keys that had lost was called confirmed

keys-15, found by a model that tested e266838b and wrote none of the code.

**How it showed.** Two approvals had one number and one spender. The loser, which kept the master, was told "those are the account's keys already".

**Cause.** The master was compared only if the change named one.

**Fix.** A change that names none is in effect only while its approver is still the master.

**Test.** `TestNoChangeOfKeysLeavesTheReplacedOnesAsMasterUnasked`.
