# Publishing closed a paid ref as rejected

A model that tested e266838b and wrote none of the code found it, as upgrades-1.

**How it showed.** One machine's transfer lost its nonce to another's for the same ref. The first published a rejection, and the second then called its own payment rejected.

**Cause.** Publish sent its closes before it checked that every payment had a name, and a close outranked the store's confirmed transfer.

**Fix.** No rejection is sent while a nonce is unexplained, and a proven payment outranks any close. `checkNamesAll` and `unvouchedNonces` are gone.

**Test.** TestARefThatOneStoreRejectedAndAnotherPaidStaysPaid, and its twin in switch.test.ts.
