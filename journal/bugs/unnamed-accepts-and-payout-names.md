# Publishing trusted an old accept, and a cancel missed a payout's rows

Both were left over from [the first attempt to break refs on the chain](breaking-refs.md).

## An accept below rule version 4

Below version 4, `reconcile --accept` saves a mark in the store, and the store's checkpoint goes on from there. `Publish` took that checkpoint as proof that the store had every transfer. A laptop that had accepted a payment without naming it could therefore publish "settled below", and a restored machine then paid that ref again.

| Option | Why not, or why |
|---|---|
| Write into the mark whether all was named | The marks that matter are already in users' stores. |
| Never settle from a store with a mark | A store with no checkpoint file gets a mark every 100 nonces, though it lacks nothing. |
| Compare the nonces below the last mark with the chain (chosen) | It costs one more read of the account's history, once. It fails safely if a gateway hides a transfer or has a hole. |

The check now goes through `Missing` for every nonce that no checkpoint proves, in Go and in TypeScript. That deleted its own copy of the search for strangers. Three things came with it:

- A wrong guess: that fillers have no tags. The head of a round has one, and nobody names a head, so an accept that had named every payment of a batch could not settle. Heads are now exempt. Other fillers are not, since each may have cancelled a ref.
- A payment that another store has published counts as named, so two stores that each made a part can settle between them.
- TypeScript used to refuse before it published anything. It now publishes what it has first, as Go does and as the manual says. So in `switch.test.ts` the refused `publish` moved below the check that `reconcile` has sent nothing. Both assertions are unchanged.

Python reads the settling close, and has no part in writing it.

## A payout's name

`cancel --ref january` closed the ref `january`, which no row has. An earlier fix refused the names of payouts with numbered rows. To refuse more names would have left the user with `--all`, which also ends other payouts, so the command now does what it is asked. The siblings were:

| The name was | It said | Now |
|---|---|---|
| A payout whose rows have their own refs | `rejected` | The payout's roster gives the rows, and each is cancelled. |
| A payout that had yet to be run | `rejected`, and the run then paid | `send --csv` signs no row under a name that was closed as cancelled. |
| A payout with numbered rows that another machine had paid | `rejected` | The rows are found in the book, and it is too late. |
| Both a payment and a payout | `rejected`, of the payment alone | It refuses, and gives the payment's id. |
| A payout with no roster, or another account's | `rejected` | It refuses. |
| A ref or a payout on an unlinked earlier network | `rejected` | It refuses, as `send` does, unless given `--separate-network`. |

Nothing on the chain ties a row's own ref to its payout's name, and a pending row is on no chain at all. So a machine with no record of a payout closes only the name, and prints that the rows which another machine has signed are not cancelled. To put each payout's name on the chain would cost every payout a fee, and still would not list its rows.
