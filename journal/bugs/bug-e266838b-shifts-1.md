# Among quick blocks, transfers that waited for funds got a client's good payments refused

- **Id:** shifts-1.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** With 50 stranded transfers on an idle network, over half of the same address's other payments got `overloaded`.
- **Cause:** A client was late if its oldest queued entry was old, and that sender had been served even once since. That stayed true for as long as the entry stayed, and the client's limit fell to 16.
- **Fix:** Such an entry counts only if its sender has many, blocks have served it lately, and it waits for nothing but a nonce or a claim. So waits for a fee, an unfreeze or an opener do not count either, and an idle gateway no longer presses its archive. While blocks really are late, stranded entries can still take half of their client's limit.
- **Test:** `TestTransfersThatMayWaitForEverLimitNoClient`.
- **Cost:** None.
