# Refs on the chain, in TypeScript and Python

Both clients kept refs, or their one unfinished payment, only on disk. Under rule version 4 they had to do what [the Go wallet](a-wallet-for-refs-on-the-chain.md) does: prove a ref unused from a book, sign that as a claim, and close a ref to prove "never". TypeScript also read the fence as part of the nonce, and Python did too, so the first ref transfer from an account would have broken both.

## TypeScript is a port

`once/` is the Go machine line for line, and passes the same `cases.json`. `pay/` is the driver. The old engine moved to `legacy/`, and lost the parts that both engines need to `payer.ts`: reading the account, the fee's limit, the checks of funds and roles, and reading the old store. It signs and saves nothing once any proof of an account has shown version 4.

| Choice | Taken | Not taken, and why |
|---|---|---|
| Go's mutex | The wallet's existing queue of turns, for the store, the signers and changes of the account. Everything else is synchronous, and needs no lock. | A second queue for signing. A caller's signer must not be called twice at once, and across the switch both engines may sign. |
| Stuck calls reading the account | They share one read that begins after they asked. Reads are numbered. | Comparing times, as the check for a freeze did. After the clock is set back, an old read would count as new. |
| The book in memory | Each transfer as hex, parsed when it is asked for | Parsed transfers, which hold several views of their bytes each |
| The browser's book | A numbered list of changes in a database of its own, read up to the first missing number | A second table beside the records. That needs a new version of the database, which the last release could no longer open. |
| The name of Go's `Expires` | `expiresMs`, like `timeoutMs`. More than ten years is refused, since that is a date. | `expires`, where `7` would mean 7 ms |
| A pending outcome for which nothing was signed | A transfer that has already expired | One with no expiry, which would pay without its deadline if someone submitted it |

`Prover` lost `check` and `proveRejected` to `rejection.ts`. They now read spans, a span reads a feed, and a feed uses the prover, so they would have made a circle of imports.

Two wrong guesses. The first port called `onProgress` only when the count rose; a test that used it as a heartbeat hung, so it is again called after each reply. And `cancel` first called a transfer that the fence had ended `rejected` whenever the store could list its refs. An older copy of the store lacks that transfer, and its ref may have been paid anew. It now stays `pending` unless the store has it with no ref.

The port also copied a bug. A close from `publish` names the old payment by its id, and if no gateway gave that payment, an order with any terms was called paid. The wallet now looks among the book's old transfers, and otherwise leaves the order `pending`. It had a second: `publish` from a wallet that was reconciled with no names lifted every other wallet's stop. Such a wallet now refuses to publish.

## Measured

One run of `test/time.ts`, with a file store, a new client for each line, and a devnet with 250 ms blocks. The machine had a load average of about 200 on 32 cores, so only large differences mean anything. Version 3 ran first, and its lone row paid for warming the program up.

| Rows | Version 3, new | Version 4, new | Version 3, again | Version 4, again | Version 4, again with no store |
|---|---|---|---|---|---|
| 1 | 2.4 s | 0.44 s | 1.4 s | 0.10 s | 0.11 s |
| 100 | 1.1 s | 0.44 s | 0.30 s | 0.47 s | 0.62 s |
| 10,000 | 4.5 s | 5.2 s | 3.3 s | 0.49 s | 2.7 s |

Two calls that overlap took 1.04 s under version 3, and 0.27 s under version 4. 10,000 new rows took 4.1 s of processor, and now 5.7 s; that has not been profiled. Up to 100 repeated rows each fetch a receipt, since a book keeps none.

## Python keeps no book

It is a program for one payment, which shows that the formats are written down. With `--ref` it reads all that the account has sent on each run, or only from the block in a ref from `quillway ref`. A cache would have been a third writer of the book's format. It has no old store, so it stops if the account has a tagged transfer that no `settled below` close covers, and on a refounded network if the account opened with a nonce.

With no `--ref` it keeps its record as before, now of a transfer with an unnamed ref. A retry reads from that claim, and signs a new one if the account has moved on. It sends no close.

## Tests that changed

Devnets of the TypeScript tests now have the newest rules. These were changed for that:

| Test | Change |
|---|---|
| Seven of `client.test.ts`, on nonces and the store; `reconcile.test.ts`; `stores.test.ts`; four of `prices.test.ts`; Python's expiry by height | Pinned to version 3, with the same assertions. The seven moved to `legacy.test.ts`. `refs.test.ts`, a new test of prices and `refs_test.go` play their like under version 4. |
| `money.test.ts`, `unsure.test.ts` | Begin at version 3 and switch. The two in which a seizure takes a payment's nonce come before the switch. `unsure.test.ts` compares an order's amount, fee and nonce, since its ref is random, and asks `send` with no store; `sendAll` still has the old one. |
| `faults.test.ts` | Took a payment's nonce for its place. It now sorts by the receipts' places, and counts the account's nonce. |
| `pockets.test.ts`, the last two | A lost store needs no `reconcile`, and a hold that was lost is signed again by the wallet that has it. The first also stays as it was, in `legacy.test.ts`. |
| `statement.test.ts` | Hid credits and a debit together, and expected the debit to be named. A ref transfer has no number, so the credits are missed first. That case now expects an omission, and a new one hides only a debit. Its lying clients have 1 s of patience, and not 4, so that it ends sooner. |
| "believes no false confirmation" | Pays with a tagged transfer. For a ref, the lie sends the client to the true receipt, and the payment is rightly called paid. |
| "counts a payment's life" | Its gateway now withholds the proof of the present, with which a wrong clock alone makes no proof old. |
| Python, at a hostile gateway | Expects the bytes of a ref transfer. |
