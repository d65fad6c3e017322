# A freeze list dropped the row of case `# 4471`

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** Under `memo,address`, a list of two said "1 of 1 done", and the second suspect moved the money.
- **Cause:** [The fix of commands-12](bug-72e50e95-commands-12.md) caused it, by making `#` and a space always a note. No release had it.
- **Fix:** Where free text comes first, the reader fails at a note that has an address in a later cell. In a payout a total settles that doubt, and the JSON lists such notes.
- **Test:** `TestANoteThatCouldBeARowIsNeverSkippedInSilence`, `TestAListOfAccountsIsReadWholeOrNotAtAll` and `TestAnAmountInDoubtIsPaidOnlyWithItsTotal`.
- **Cost:** To keep rows as notes, a list must have the address first. A payout needs that or its total.
