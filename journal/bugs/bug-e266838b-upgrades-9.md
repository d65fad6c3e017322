# After a refounding, a ref that a seizure had displaced was called paid

A model that tested e266838b and wrote none of the code found it, as upgrades-9.

**How it showed.** The signers had given up the freezer before the refounding. `send` said final, and the payee had nothing.

**Cause.** The store's checkpoint was taken for proof unless the new network had a freezer.

**Fix.** A currency never loses its code, and only one with a code can have had a freezer. There the ref stays pending until a person says. That costs one `--was-paid` in currencies that never had one.

**Test.** TestAStoreProvesNoPaymentInACurrencyThatMayHaveHadSeizures.
