# `submit` switched to vote keys that nobody held

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A proposal gave two running newcomers vote keys that were not theirs. `show` said that it was ready, `submit` exited with 0, and no block was ever signed again.

**Cause.** The roll call checked only node keys.

**Fix.** It asks each next signer for its vote key too. So do the present signers, before the switch can take effect ([the next bug](bug-operators-4.md)).

**Test.** `TestASignerThatLacksItsVoteKeyIsNotReady`, `TestASwitchWaitsUntilItsSignersCouldSign`.

**Cost.** One more call to each signer.
