# One `freeze` on a new machine hid that the record was empty

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** After a restore and a `freeze`, `send --ref` paid a paid ref again.
- **Cause:** `freeze` turns the check off, and stored a transfer. The next check trusted all nonces below it.
- **Fix:** That of [clients-1](bug-72e50e95-clients-1.md).
- **Test:** `TestAStoreThatHasTheLastTransferIsNotTrustedWithTheEarlierOnes`.
- **Cost:** None of its own.
