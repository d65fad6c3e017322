# A clerk of a treasury could not run reconcile

A model that tested e266838b and wrote none of the code found it, as upgrades-4.

**How it showed.** A draft stopped and asked for `reconcile`, which demanded two of the policy's keys.

**Cause.** The command always opened a wallet that could sign.

**Fix.** Under rule version 4 it needs no keys unless it publishes.

**Test.** TestAClerkWithNoKeysReconciles.
