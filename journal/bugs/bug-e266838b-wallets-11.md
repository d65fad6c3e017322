# After the switch, `Check` called paid rows rejected, and pending rows were closed

- **Found by** a model that tested e266838b and wrote none of the code (wallets-11).
- **How it showed:** A payout was pending at the switch, and its rerun had rows skipped. `Check` rejected about 40 old transfers whose refs were paid, and a few refs were closed as `nonce_used`.
- **Cause:** A skipped row has an exact nonce and no ref, so it passed for a rival from before the fence.
- **Fix:** The verdict takes whether the nonce's user came before or after the fence. If that is unknown, `Check` stays pending. [One function now gives every verdict](../one-verdict.md), so `yieldTo`, `lostToRef` and the `withhold` functions are gone.
- **Test:** `TestATransferWhoseNonceWasUsedBehindTheFenceIsFencedWhateverUsedIt`, and the table in verdicts.json.
