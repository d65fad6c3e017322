# A row that said `pesos` paid dollars

- **Found by** a model that tested e266838b and wrote none of the code (K4).
- **How it showed:** `ADDRESS,20.00,pesos`, in a file with no header, paid 20.00 USD.
- **Cause:** Only cells that are shaped like a currency's code were refused.
- **Fix:** So is a cell of up to three words of which one names a currency. Refusing every word would stop `ADDRESS,20.00,Rent`, which is plain use. A name that the list lacks is still taken for a memo.
- **Test:** `TestACellThatMayQualifyTheAmountIsTakenForTextOnlyUnderAHeader`.
