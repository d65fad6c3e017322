# `freeze --wait final` never ended if it was repeated as it advised

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Twelve runs paid twelve fees, and all exited with 2, though the first freeze was long final.
- **Cause:** It gave a payment's advice, to run the same command again. But a freeze has no ref, so each run sends another.
- **Fix:** It names the `quillway receipt` command that waits for its last transfer. A new run still sends anew: an earlier freeze that is final says nothing of whether the account has been released since. `freeze` also lists the account's pockets before a long wait, since it could not read them after one that ran out.
- **Test:** `TestAFreezeThatIsNotFinalYetSaysHowToFollowIt`.
- **Cost:** None.
- **Open:** The repeated command itself still waits for its new transfer. To end at an earlier one, it would have to prove that no unfreeze lies between them. A gateway can hide one from a history, so that takes a receipt for every nonce that any freezer has used since. That was not built. `TestARepeatedFreezeEndsOnceTheFirstIsFinal` is expected to fail.
