# Replicas pay by refs on the chain

## The problem

Below rule version 4 a rejection is only a row, and only `quillway_transfers` knows which refs are paid. So one replica held a lease, every restore needed a person, and three known bugs remained: restored files paid a rejected order, so did a lost rejection that was sent again, and an order was rejected while its lost transfer could still win.

## What was built

Under version 4 every replica with the key reads the same queue, gives it to an ordinary wallet, and writes down what the chain decided. A refusal becomes `CloseRefs`, and its outcome is written, whichever transfer won. The wallets share one book, `quillway_book`, whose checkpoint is a row among its entries.

- **The switch ends the lease for good.** A wallet looks a ref up in the old store once. If a replica that had not seen the switch could still save a tagged transfer afterwards, that one could take the nonce, match the store, and leave the first wallet to pay the ref anew. So `quillway_share_term` sets one last term, which all replicas read under. A restore to before it ends their wallets.
- **A paid row takes its transfer's terms.** After a restore, an order with other terms can take a lost row. If that row were rejected, the true order would be told `ErrRefReused` though it was paid.
- **Doubt stays for rows from before the switch,** since their rejections left no close. [Their stamps are no longer believed.](what-version-4-ends.md#restored-files) Later rows have the origin `refs`, and are never in doubt.
- **Writes are procedures.** Eight replicas update the same rows, which fails under a default of repeatable read. A procedure can commit and choose its level, and is still one statement.
- **Batches follow the key's speed.** A wallet signs a whole call before it sends any of it. The old window timed `Save`, which is no longer called, so a wallet now tells its caller when it has signed. That also admits batches in the queue's order on every replica.

## Options

| Option | Why not |
|---|---|
| Each replica takes a share of the queue for a few seconds | It saves signatures, but adds a write to each payment's path, and a dead replica delays its share. No wallet would count the others' orders against the funds. It is the next thing to try if signing costs too much. |
| Keep the lease, and only add closes | A takeover still takes 4 s. |
| Time a batch until its block | A fast key would need five blocks to reach full batches. |
| A transaction at read committed around each write | A replica that freezes in it keeps its locks. |

## What was deleted

Nothing yet. The lease's engine moved to `legacy_*.go` and `src/legacy/`, which go with version 3, together with the lease, save and decide functions of schema.sql. The new payer shares the reads of the queue and of the old store with it.

## A promise that changed

E81 said: "One replica signs at a time, and another takes over within 4 s." It now holds only below version 4. From then on E237 gives more: all pay at once, so there is no takeover to wait for.

## Tests that changed

`TestAnOrderBelowTheReserveWaits…` missed its planted bug in half of its runs, since the openers were often paid before the small orders were tried again. Its gateway now takes no transfer until an order has waited twice, or a third has been rejected. Its assertion is the same. Seven tests of paying and the drill now run under version 4 too. There a payment to oneself with a head's memo is an ordinary one.

`TestAHoleThatThePlanAccepts…` failed once on a busy machine. A network on paper adds an empty block when its last is old, and the test's gateway, which took each block to have a deposit, then served the lost one. The scene now always has that empty block, and the gateway allows for it. Its assertions are the same.

## What is left

- An order whose funds another wallet had spent could have a later one rejected. That has [since been fixed](bugs/replicas-reject-affordable-order.md).
- A refounded network still needs `quillway_carry_over`, though the book carries itself over.
