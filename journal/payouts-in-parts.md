# A payout in parts

Co-signers could approve only one bulk transfer, of about 1,000 rows, and a payroll of 50,000 took 50 rounds of approval. [A first try at parts](keys-and-openers.md#two-people-approve-a-payout) could pay a row twice, and was taken out. [The protocol](../docs/protocol/bulk.md#a-payout-in-parts) has the rule that closes the gap. This page has the choices.

## What a later part waits for

| Option | Why not |
|---|---|
| The ref of the part before it, as was first sketched | Unsafe. A row's ref that is paid between two parts leaves the window while the chain of parts goes on. The model finds that (`onlyLeadIsFollowed`). |
| The lead's own ref | A close can use that ref too, at any nonce. So cancelling the lead would have released all the other parts, with a claim that nothing had renewed. |
| No new bytes: any bulk transfer that has its exact nonce renews every claim with that nonce | It is safe for refs, but a signed order could no longer be withdrawn by a newer one, which would revive it. And its parts would also be valid by their `since`, which an account with no fence may not use. |
| A larger bulk transfer | It must fit in a quarter of a block, and every bound on a frame or a page follows from it. |
| **A second stub, which only a lead leaves, of the sender, the exact nonce and the salt** | Chosen |

The stub covers the nonce, so the argument for refs does not depend on who made the lead. It costs one bit of a bulk transfer's count, and 16 bytes of the window for each payout. Bytes that were valid before mean what they did, and the state roots of existing chains stay as they are.

Every part keeps the draft's true claim. So wallets, which count receipts from the claims in confirmed transfers, needed no change.

**The salt is a hash of all the parts.** With a random one, a clerk could copy the salt of a withdrawn order into a harmless one, whose lead would then release the old parts. With a hash of the lead alone, the clerk could copy the whole lead. The hash also shows a part that is left out, which the nonces did in the first try, but for the last part.

## What it does not do

- **A payment that comes before the lead ends the whole order.** The ledger cannot know whether that payment had a row's ref, once the window has dropped it. It is also the only way to withdraw an order. The next draft has just the unpaid rows, and takes one more round of signatures.
- **A part that has lapsed stays pending** until the order expires, since no proof shows the window's floor. Drafting again is safe all the same.
- A follower's `since` is the clerk's word, as the rest of the claim is.

## In the pool

A follower waits by ref, and has one more kind of alarm. The window says whether it has a stub and not since when, so the pool keeps its followers by lead, and asks once for each lead after each block. A height in each entry would have cost every payment 8 bytes.

## Figures

`TestTwoPeopleApproveOnePayoutOffline` pays 49,990 rows in 6.0 and 6.1 s (two runs, on three shared cores, with one signer and 500 ms blocks). That includes two kills, and an urgent payment that is drafted, approved and confirmed in between.

A plain payment meets only tests of its first byte. These are instructions for each payment with a ref, through an outbox, a pool and a draft: `BenchmarkStages` under cachegrind, once each. Time was not measured, since it could not show so little.

| | In this project's code | In all |
|---|---|---|
| Before | 27,517 | 64,758 |
| At first, when `Follows` and `Ahead` were not inlined | 28,220 | 65,437 |
| Now | 27,606 | 64,816 |

## Deleted

`ErrTooManyRows`, the file's `bulk` field, and the guide's recipe for splitting a file. No release had them.
