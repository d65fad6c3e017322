# A wide pass outlived a change of keys

keys-2, found by a model that tested e266838b and wrote none of the code.

**How it showed.** A follower's leaked pass read the whole ledger after the one step that the guide gives to withdraw it.

**Cause.** The roles of follower and taker looked only at the key that had signed.

**Fix.** The one function through which every pass is judged compares its generation with its account's. That costs each private read one more look-up in memory.

**Test.** `TestAChangeOfKeysEndsWhatAWidePassReadsInItsRoles`.
