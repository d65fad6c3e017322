# Signers that had been paused advised removing a healthy producer

- **Found by** a model that tested recent fixes, and wrote none of them.
- **How it showed:** After two of four signers were paused for 8 s, the doctor of one printed `--remove-standing`.
- **Cause:** A node took only missing links for an outage, and not its own pause.
- **Fix:** It counts its own pause as one.
- **Test:** `TestANodeThatWasPausedChargesNobodyWithTheNextHandOff`.
- **Cost:** None.
