# A large order was refused if a row with a ref opened the receiver of small rows with none

steps-5. Found by a model that tested the fix and wrote none of it.

**How it showed.** `send --csv --order` said "payment 1: below the reserve" of a sound file, whose payment 1 was the 5.00 that opened the account. e266838b drafts it.

**Cause.** The command moved the rows that are [paid in turn](bug-e266838b-rows-8.md) to the front, ahead of their opener, and errors counted in that order. The search for openers did not see those rows.

**Fix.** The payments keep the file's order, and `DraftPayoutInTurn` takes the indexes of those in turn. The search sees all rows, and an opener goes a step ahead of its receiver's whole line. If the first row in turn is too small and nothing can go ahead of it, the draft is still refused, and names that row.

**Cost.** At most one more block for an order.

**Tests.** `TestANewReceiverIsOpenedBeforeItsSmallRowsWhicheverAreInTurn`, `TestALargeOrderOpensAReceiverByARowWithARefBeforeItsRowsWithNone`.
