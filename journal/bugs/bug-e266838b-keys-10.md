# A replica with the firm's next key rejected customers' changes of keys

keys-10. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Of 100 valid changes, 8 to 20 were rejected when the firm's own change landed.

**Cause.** `ErrWrongKeys` on a rekey was taken for a stale approval, though it also means that the replica's own keys are wrong.

**Fix.** As for services-4: a replica with the wrong keys can pay no close, so it rejects nothing.

**Test.** `TestAnOrderIsPaidOnceAPassingObstacleHasGone`.
