# A network that was founded from the last balances lacked all frozen money

**Found by** a model that tested the operator's tools, and wrote none of them.

**How it showed.** Alice had been paid 700.00 in a closed currency, and waited to be admitted. Both commands exited with 0, and the new network did not know her.

**Cause.** A genesis could not open a frozen account, so the file had such accounts as notes, which `genesis` skipped. The fees were left out too, so no total could show the loss.

**Fix.** A row's third cell opens its account frozen or unadmitted. The rows add up to each supply, the file states those totals, and `genesis` checks them. It refuses the row of a frozen pocket, and the notes of an older file, until the founders decide. See [the design](../last-balances.md#frozen-money).

**Test.** `TestANewNetworkHasEveryUnitOfTheLastBalancesAndEveryFreeze`, and `TestANetworkIsFoundedFromTheDisksOfOneThatLostItsKeysAndItsHistory`, on real processes. Two older assertions demanded the note and the missing fees, and now demand the rows.

**Cost.** Earlier releases refuse to start from opening balances with a frozen account.
