# A private network's "public" tip held customers' payments

keys-9, found by a model that tested e266838b and wrote none of the code.

**How it showed.** A signer with only its votes wrote a salary, its memo and its receiver into a file that the help called public, with mode 644.

**Cause.** `balances.bin` chose its own mode, and tips and `last.csv` went by the writer of public files.

**Fix.** `founding.WriteAsPrivateAs` writes all three, and the command and the guide say who may have them. It deleted the choice of mode in `convert`.

**Test.** `TestARefoundedNetworkKeepsEachSettingUnlessAFlagChangesIt` checks the mode that the shared writer gives.
