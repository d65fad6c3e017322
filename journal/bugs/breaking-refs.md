# Six ways in which refs on the chain paid twice or answered wrongly

A model that wrote none of the wallets tried rule version 4 on real processes, at 7e4aa04a. The ledger's rules held. Every find lay where the new wallet meets the old store, a refounding or a payout's name.

| | What happened | Cause |
|---|---|---|
| Paid twice | A payout was confirmed as its network died, and run again on the refounded one. | A transfer that was signed on the earlier chain counted only for its terms, and `reconcile` could not name it. |
| Paid twice | A whole record was put back after one `send` on a refounded network had stopped. | The stopped run had made the new store, so the old one was never read. |
| Paid twice | One machine accepted payments with no names, and then published. A restored machine paid an old ref again. | `Publish` took one machine's accept for a whole store. |
| Wrong answer | A published ref was `confirmed` for any receiver and amount. | With no receipt of the old payment, its terms counted as the same. |
| Wrong answer | `cancel --ref` said `rejected` for a payment that the wallet's other account had made. | It closed the ref in the account that was named. |
| Wrong answer | `cancel --ref` with a payout's name said `rejected`, and the rows were paid. | It closed a ref that no row has. |

c350c444 mends each in Go, with a test, and TypeScript has the two fixes that apply to it. The six scripts then held, in one run each.

## What is left

- An accept that was made below version 4 left no record of whether its payments were named, so `Publish` still trusted it ([mended since](unnamed-accepts-and-payout-names.md)).
- A row of the first find stayed `pending` for good, where it used to be paid again ([mended since](rows-unheard-at-a-refounding.md)).
- The wallet's author added one more: a `NewRef` text is believed about its height, so a forged one and a lying gateway together can have a ref paid twice. [A MAC under the account's key has ended that](forged-new-ref.md).
- A payout whose rows all have their own refs was not known by its name ([mended since](unnamed-accepts-and-payout-names.md#a-payouts-name)).

## What held

The switch from 792f9efc with paid, cancelled and pending payments, and a restored folder. Publishing twice. A deadline through an outage of 20 s. Gateways that hide or repeat receipts. A refounding with a whole book. Each was tried once.

TypeScript, Python, PostgreSQL, holes in history and slipped clocks were not tried.
