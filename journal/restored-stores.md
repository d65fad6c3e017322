# A store from a backup paid a ref twice

## The problem

A ref is only in the wallet's store. With a home folder from a backup, `quillway send --ref rent` paid 250 a second time on a devnet, and gave no warning. Go and TypeScript had the same fault. Python keeps no store and has no refs.

## The options

| Option | Why not |
|---|---|
| Derive a transfer's tag from the key and the ref, so that history shows which refs are paid. | An old receipt could then pass for a new payment under a ref that is used again. Not built. |
| Stop only if the account's nonce is above the store's highest. | The store may hold another transfer with that nonce, which expired or was signed on an old proof. |
| **Sign only while a stored transfer is proven to have used each nonce.** | Chosen. |

The wallet cannot know which refs the missing transfers paid, so its caller says, through `Reconcile`. That decision is saved as a transfer that can never be confirmed, so the format of stores and the three methods of `Store` are unchanged.
A file store keeps a checkpoint beside it, which names its last record and so counts for nothing beside an older copy.

`ShareKey` turns the check off. It lets several wallets use one key, as they could before, and is off because such a wallet cannot notice a restore.

## Limits

- A store with no checkpoint, as from 82e19f7, is checked back only to its last confirmed transfer. A restore from before that goes unnoticed.
- At first a nonce in a hole got the benefit of the doubt, and a proof of any age would do. [Each let a liar have a ref paid twice](breaking-the-fixes.md).

**Tests.** `client/legacy_reconcile_test.go`, `cmd/quillway/reconcile_test.go` and `reconcile.test.ts`.

## The cost

A wallet that has seen its own outcomes makes no further request. One with no checkpoint makes one, once. After a restore, nothing is paid until a person has reconciled the store.

On a devnet, a store of 5,001 payments that 82e19f7 had written opened as it was, and paid none of its refs again. Opening and checking it with `quillway reconcile` took 0.16 to 0.26 s with no checkpoint, and 0.14 to 0.25 s with one.
Those are three runs each on busy cores, so the lookup is lost in the noise.
