# The Python client paid again after a kill or a lost answer

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** It had paid, and waited for an anchor. The same command then made a second payment.
- **Cause:** It stored nothing. A first fix only printed the transfer before sending it, which stopped no retry.
- **Fix:** It syncs the transfer to a locked file before sending, and removes that once the proof is printed. An equal run sends the same bytes. If the nonce is used, and an hour has passed or the account has paid since, it stops and names the file. It also signs nothing that the balance does not cover.
- **Test:** `TestThePythonClientPaysOnceThoughARunIsCutShort`.
- **Cost:** It needs a folder that it can write.
