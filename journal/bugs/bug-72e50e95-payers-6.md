# A file that was cut inside its last ref paid an invoice twice

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** `inv-1042` was cut to `inv-10`, and the total fitted. The next export paid `inv-1042`.
- **Cause:** The fix of commands-17 let a total settle a missing line end, though a total says nothing of a ref.
- **Fix:** The account keeps each ref in which a file ended so. A later row with that receiver and amount, whose ref begins with it, stops. So does an unended row that has no ref where others have one, or that has another payout's.
- **Test:** `TestARowThatWasCutInsideItsRefIsNotPaidAgain`.
- **Cost:** After a whole file that ended in `inv-1`, an equal `inv-10` needs the row of `inv-1` beside it.
- **What is left:** `ADDRESS,5,Rent` with no line end is both a whole file and a cut `ADDRESS,5,Rent May,inv-1`, with one total. Only refusing every such file would stop the second, and many programs save whole files so. So a cut memo is paid, and so is a row whose ref is gone with no sign that the file had refs. `TestAFileThatIsCutInsideItsLastMemoIsNotPaid` is expected to fail.
