# One dead keeper stops old histories at a gateway with no history

**Open,** because a right answer needs the stop. Found by a model that checked a record of requests against the promises, and wrote none of the code.

With one of two keepers killed, a third gateway says `unavailable` to an old history. It asks every keeper, and gives the union of their lists.

**Why it stays.** No header commits to the list of an account's transfers. Take two cases in which keeper A is silent and keeper B gives the same list. In one, A is dead and B is honest. In the other, A is cut off and B has left a transfer out. The gateway sees the same in both, unless it reads every block of the period. So if it answers in the first, it answers wrongly in the second, where one keeper is honest. `TestNoKeeperCanLeaveATransferOutOfAHistoryWhileOneIsHonest` plays that case.

| Option | Why not |
|---|---|
| Answer, with a mark that names the silent keeper | Released clients ignore the mark, and would take the list for whole. |
| Serve only bundles | A client proves a list whole from two balances. It cannot across a hole, and a program that only checks the receipts never does. The manual promises `unavailable` to those too. |

Receipts by id go on, and so do wallets that list a keeper.

**Since then,** [a network may have spare keepers](../a-quorum-of-keepers.md), and with three the history is served. With two, the argument above still holds.
