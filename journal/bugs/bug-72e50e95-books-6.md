# A paid row whose note had a remark was told as not paid

- **Found by** a model that tested the fixes of payouts, and wrote none of them.
- **How it showed:** In a renamed copy, `# ADDRESS,5000.00,inv-2: disputed` "is not paid".
- **Cause:** The fix of [tills-17](bug-72e50e95-tills-17.md) knew a ref only before a separator or a space.
- **Fix:** It is known before anything that does not continue it.
- **Test:** `paidNote`, in `TestAFirmsCommands`.
- **Cost:** None.
