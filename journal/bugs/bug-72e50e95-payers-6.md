# A file that was cut inside its last ref paid an invoice twice

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** `inv-1042` was cut to `inv-10`, and the total fitted. The next export paid `inv-1042`.
- **Cause:** The fix of commands-17 let a total settle a missing line end, though a total says nothing of a ref.
- **Fix:** The account keeps each ref in which a file ended so. A later row with that receiver and amount, whose ref begins with it, stops. So does an unended row that has no ref where others have one, or that has another payout's.
- **Test:** `TestARowThatWasCutInsideItsRefIsNotPaidAgain`.
- **Cost:** After a whole file that ended in `inv-1`, an equal `inv-10` needs the row of `inv-1` beside it.

## Refusing what cannot be told apart

`ADDRESS,5,Rent` with no line end is both a whole file and a cut `ADDRESS,5,Rent May,inv-1`, with one total. That was first left open, because many programs save whole files so. But a message that says to end the line costs them one command, and a cut ref can pay an invoice twice. So such a row is now refused, unless a header puts the amount or the address last. So is a list to freeze that ends in a memo.

- **Deleted:** noting new unended refs, and the three checks of a file's own last ref. The list that earlier releases wrote is still read.
- **Tests:** `TestAFileThatIsCutAnywhereInItsLastRowIsNotPaid` cuts at every byte, and replaces the test that was expected to fail. `TestAFileThatMayBeCutShortIsNotPaidWhateverItsTotal` replaces `TestARefThatWasPaidWholeIsNotPaidAgainCutShort`: it refuses every file that the old one did. Two tests now write the earlier releases' list themselves, since no run makes one.
