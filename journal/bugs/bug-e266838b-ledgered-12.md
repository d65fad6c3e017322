# `quillway receipt` took `final` back

- **Found by** a model that tested e266838b and wrote none of the code (ledgered-12).
- **How it showed:** With no `--base` it said `confirmed` of a payment that this machine had proven final.
- **Cause:** To save no unproven block, it dropped the cache, and so never read the kept one.
- **Fix:** The answer comes from a client with the cache. One without it only does the waiting.
- **Test:** `TestReceiptKeepsFinalWithNoBaseNode`.
