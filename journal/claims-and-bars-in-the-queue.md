# Claims and bars in the replicas' queue

**The problem.** Three testers in a row found orders that lost their funds to later ones, or outlived a rejected rekey. Each fix had covered the case that was seen. The last also made refusals so slow that a freeze waited minutes behind them.

**What holds funds** is now decided in the wallet alone, in `client/funds.go` and `pay/orders.ts`. A signed order holds its cost while it can still be paid, whether or not a call is waiting. A claim is a payment, and no longer an amount, so the wallet can hold the most that it could cost. Payments and closes ask the same two functions.

**What a rekey bars** is decided in `queue.sql` alone. A rekey has failed if its ref is rejected or has other terms. Both the placing and the settling of orders ask that. A client only sees to it that no order is placed without the rekey that came before it in its call.

**Refusals.** The earliest orders of a refused batch must get the funds, and each verdict takes a proof.

| Option | Why not |
|---|---|
| Judge the halves side by side, with claims | Take A, B and C, each for most of the balance, and A's receiver frozen. B and C both wait for A's claim, and chance then decides between them. |
| One proof for all halves | A frozen receiver needs a proof of its own, and the wallet would need an option for old proofs. |
| A second reader for freezes | Sound payments would still expire. |
| **Refused batches wait in a line, with claims, while the payer reads on** | Chosen, and the only one built. Orders in the line are judged just as before, and another passes them only if it can harm none. |

**Cost.** A refused batch is sent once more when its turn comes. A sound order that shares its batch with refused ones still waits in the line, unless it is a freeze. A hold that is held back claims two reserves, even if its pocket is open. A rekey that is sent again with other signatures for the same change bars the new orders of that call.

**Tests.** `test/postgres/queue_test.go`. Its model pays a random queue one order after another, and both payers must end as it does.
