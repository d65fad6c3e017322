# A link was paid after `cancel --ref` of its memo

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (tenders-4).
- **How it showed:** The memo was also a pending payment's ref.
- **Cause:** A link ignores the close of this machine's payment with that ref, since it may only have expired or been cancelled by its id.
- **Fix:** `cancel --ref` also notes the name on this machine, and the link looks there. The close's reason would not do, since `--all` gives the same.
- **Test:** `TestALinkIsRefusedOnlyIfItsMemoWasCancelledByName`.
