# When replicas reject an order, and when it waits

**The problem.** Testers found seven ways in which replicas rejected a good order, or paid two in the wrong order. Each package had a list of errors that reject, and the two lists had exceptions of their own. A close that could not be paid waited, and won just when its reason had ended.

## Rejecting

| Option | Why not |
|---|---|
| Sort errors into lasting and passing | Want of funds is both. It rejects by design, and it also stops the close. `ErrWrongKeys` is both too |
| Give each cause an error of its own | That mends the keys, and not an empty or frozen account |
| Give the close a short deadline | The wallet signs it again for as long as it has the order |
| **Ask whether the close can be paid now** | Chosen |

Every passing obstacle that was found also stops a close: an empty or frozen account, the wrong keys, a fee above the limit. So one question, `Wallet.CheckCloses`, replaces the exceptions. Asking once after the refusal is not enough, since the top-up may come between the two. The order is judged again between two such answers. An order's own terms and its expiry need no question.

It counts the closes that the payer has under way, or an account with three fees would sign a thousand. A close may still spend the reserve, as the ledger intends.

**Cost.** A rejection for the ledger's state takes a second judgement, and a signer that refuses is asked twice. Payments take nothing more.

**Not covered.** If the account is emptied or frozen in the moment after a close is signed, that close waits, and may win later. Its reason was true when it was signed.

## Waiting

The rule is in `quillway_pending`, so both languages and running replicas of e266838b obey it. Keeping it in each payer's memory would have needed no index, but two copies, and a restore can put an order before those that a payer has read.

A freeze does not wait for earlier payments to its account. One that a signer holds up would keep the account from being frozen, and a payment that the freeze overtakes is only rejected.

**Cost.** One probe of a small index for each order that is read. A chain of freezes and unfreezes of one account takes a block and up to 250 ms for each. The upgrade to version 6 builds that index, and orders cannot be placed while it reads the table.
