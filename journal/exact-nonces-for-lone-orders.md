# Exact nonces for lone orders

**The problem.** Two machines each paid a new pocket's reserves (tills-1), and an unfreeze with the caller's ref undid a later freeze (tills-11). In both, a signed transfer stays valid after another has made it wrong. The rules offer two ways to end one: its ref, and an exact nonce.

| Option | Why not |
|---|---|
| A ref made from the pocket, as for [freezes](freezes-take-turns.md) | A transfer has one ref, and services name theirs. Two holds with equal terms could also be the very same bytes, and both would be told "paid". |
| A second transfer that takes such a ref | A fee and a block for every pocket and freeze, to save a rare loss. |
| The turn's ref, with the caller's in the memo | The memo is the caller's, and e266838b would pay the named ref again. |
| Pools that hold back a hold which pays too much | A co-signed hold, or one of e266838b, could never be confirmed. |
| The exact nonce always | One order in a block: 5,000 take almost three hours, and a busy account starves them. |
| **The exact nonce for an order that goes by itself, three times at most** | Chosen, and the only one built. |

The earlier look had weighed only "always" against "never". A lone order loses nothing by an exact nonce unless the account is busy elsewhere, and then it finds out within a block.

Once an order has made the usual claim, it never goes back. Its last transfer could otherwise be proven dead while an earlier one is still valid. A hole in history keeps a wallet from proving a newer nonce, so it then makes the usual claim at once.

A freeze never takes the exact nonce, since a lost block is a block in which a thief can spend.

**Cost.** Nothing on a quiet account, but for one more post if the wallet's proof was out of date. Up to three blocks on one that other machines keep busy.

**What stays.** Lists, co-signed holds, orders beside others and short-lived ones. For those, nothing in rule version 4 lets many transfers in one block each depend on the state of another account.

**Tests.** `test/wallets/exact_test.go`, and TypeScript's `retries.test.ts` and `freezes.test.ts`.
