# A hold whose taker was a replaced key was never decided

tills-6. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** It stayed pending, with an error each second.

**Cause.** `ErrWrongKeys` on a hold was taken for the replica's own keys.

**Fix.** As for keys-10. If the replica's keys can pay a close, the wrong keys are the order's.

**Test.** `TestAHoldWhoseTakerIsAReplacedKeyIsRejected`.
