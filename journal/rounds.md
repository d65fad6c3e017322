# Rounds

## The problem

A store is restored, and has lost transfers that are still pending. No proof shows them, so the check of the store passes. Say that the lost rent waits at nonce 1. The restored wallet signs the rent again at nonce 0, and both are paid.

[Breaking the fixes](breaking-the-fixes.md#what-is-left) called this unpreventable, short of one transfer a block. That was wrong. A model that reviewed the known issues, and wrote none of the wallets, gave the rule below.

## The rule

A payment with a ref leaves the wallet in one of two ways:

- **Alone,** when the store accounts for every nonce below it.
- **In a round,** when the store accounts for every nonce up to the round's *head*. The head is a payment of 1 to the account itself, below the round's payments. Its memo gives their last nonce, and it is saved with them or after them.

Calls that come while a head is pending join the next round. New payments go above all open ones, and an expired nonce below them gets a head. A save is kept whole or not at all.

## Why it is safe

Take the first nonce at which the lost store sent something that the backup lacks. That transfer is a lone payment, a head, or has no ref. The restored wallet sends no ref above that nonce until it has accounted for it.

- If the restored wallet's transfer takes the nonce, the lost wallet never saw its own confirmed. So it sent no later ref.
- If the lost transfer takes it, the store is behind, and the wallet stops. `Reconcile` reads from each missing head how far its round reaches, and uses up those nonces with fillers. A lost payment that wins against its filler puts the store behind again, and is listed.

This needs no expiry or clock, and no gateway's word about what is pending.

## Rules that fail

| Rule | What happens |
|---|---|
| One transfer alone whenever a wallet starts | The lost rent waits at 2. The probe takes 0, the new rent takes 1, and both rents are paid. It also doubles a phone's wait. |
| The round's first payment as its head, with no filler | If the lost head is confirmed, nothing says how many nonces behind it must be used up. |
| Tags made from the key and the ref | The ledger does not refuse a repeated tag. |
| Waiting for lost transfers to expire | Most have no expiry. |
| Asking gateways what is pending | The one that holds the transfer may be away. |

## Cost

`TestOnlySeveralPaymentsWithRefsTakeAHead` counts these.

| | Fees | Blocks |
|---|---|---|
| A lone payment, or any number with no refs | as before | as before |
| Several with refs, in one call | one more | one more |

Overlapping calls with refs wait up to two more blocks, and pay one more fee for each round. `Reconcile` pays a fee for each open nonce.

## Tests

`TestARestoredWalletPaysNoRefTwiceThoughAGatewayKeptWhatItLost` plays the scene. `TestNoMixOfRestoresAndLateTransfersPaysARefTwice` mixes overlapping orders, restores, expiries, cancellations and changes of the fee at random, while a gateway releases what it has kept.

## What is left

- Transfers that 72e50e95 or an earlier release sent above a gap. Nothing shows or bounds them. `TestARestoredStorePaysNoSingleOrderTwiceThoughALostTransferWaitsBehindIt` is expected to fail.
- A wallet that shares its key sends without heads. `quillway freeze` is one, but [first passes the heads in its store, or cancels their rounds](bugs/bug-72e50e95-apps-13.md).
- A head in a block that no gateway gives. `Missing` says that its list is not whole.
- A store that tears a save, and a wrong answer to `Reconcile`.
