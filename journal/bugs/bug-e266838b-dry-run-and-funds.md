# A dry run passed a file that the balance did not cover

Found by a model that tested e266838b and wrote none of the code.

**Cause.** It proved the account, and threw the balance away.

**Fix.** After its report it fails if the rows that were never signed, at the least fee, need more than the account can spend. An account that has never been paid still gets only a note, so that a file can be checked before its account is set up.

**Test.** `TestADryRunFailsIfTheBalanceDoesNotCoverTheRowsThatAreLeft`.
