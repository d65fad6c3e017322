# What a `cancel` that succeeds means

## The problem

`cancel` closed a ref that the payment did not use: in another currency, beside a refund's or a link's own, or not at all for an order. It then exited with 0.

## The choice

Exit status 0 means that all which this machine has ordered under the name is proven unpayable, and that the name is closed. So each command leaves what it has ordered where `cancel` finds it: in the store, among the planned rows, or as a copy of the order. An id, `--ref` and `--all` choose from those, in every currency of the key.

| Question | Options | Chosen |
|---|---|---|
| An unknown name, on a network with several currencies | Demand `NAME@CODE`, or close it in each | Each. A demand would break every script that cancels a name ahead of time |
| A currency in which the key has never been paid | Fail, or note the name on this machine | The note, and say so. Failing would stop every firm that holds only one currency |
| An order that has not begun | Close each row, or use up its nonce | The nonce, which the name's close takes anyway. At first `--all` closed the rows too, which made a postponed invoice unpayable |
| An order that has begun, on a machine that did not draft it | | It fails, and says where to cancel it |

## The second design: the closing code does not give the exit status

Three testers in a row then found cases that the closing code had missed. Each time it saw nothing to close, and so succeeded. Our wrong guess was that the list of cases could be finished.

Now nothing leaves before it is recorded, and `proveEnded` reads those records afresh and demands a proof for each. It takes only proofs from the closing code. A case that is missed is therefore a failure that names the transfer. The table in `TestCancelSucceedsOnlyIfNothingThatWasSignedCanTakeEffect` also runs the check with no closing at all, and demands that it fails.

| Question | Options | Chosen |
|---|---|---|
| The record of an order | Its note, or a copy of its file | A copy, which is never removed. Notes exist to stop equal drafts, and four places dropped them with no proof. They also lay under the sender, who for a take or a seizure is not the signer |
| The record of a freeze or a rekey | A ref of its own, or a record with none | None. A ref would change how freezes take turns |
| A rekey whose transfer is closed | Succeed, or fail until the keys change | Fail. Whoever has seen the transfer can send its approval from another account, which the test does |
| A payout whose name this machine does not know | Leave it out of `--ref`, or count it under every name | Count it, unless the name is a single payment's. The name's close ends it anyway if it has not begun |
| A signature that cannot be recorded | Warn, or refuse | Refuse. A draft or a submit only warns, since it needs no wallet |

One test of what may take effect, in `standing.go`, replaced five: `isUndecided`, `openAfter`, `closeInherited`, `openOrders` and `progressOf`. The closing code asks it too, so an error there would mislead both. It answers "may" unless it has a proof.

## The scope, and the proofs of a co-signer

The check then failed both ways: it left out records by where they lay, and it could not prove the end of another account's order.

| Question | Options | Chosen |
|---|---|---|
| Whose a record is | A test for each kind, or one | One, `answersFor`: the key or policy is its sender, or has signed it |
| A link's payment that `--from`'s key has signed | Close it, or name it | Name it. `--all` on that account would also end what other keys have ordered |
| The end of another account's order | Its receipts, its sender's book, or a note from `order submit` | All three, the cheapest first. Receipts cannot show that a payout never began, a book is the whole history, and a seizer may read neither |
| A close that takes the turn of another machine's freeze | Go on after any close that the call did not ask for, or have the close say what it is meant for | The second. With the first, `cancel ID` from another machine would succeed and the freeze be made anyway |

`--all` now reads every store in the wallet, and the book of each other account that the key has signed for, for which it waits for that store's lock. The close of a turn is 33 bytes longer.

## The cost

One least fee for each currency that the key holds, and one for each nonce up to an order's, to at most 32. A freeze or a rekey now waits for one sync of the store, as a payment does, and fails on a full disk. The wallet keeps a copy of each order. The last check asks no gateway unless the book leaves something open.

**Not covered:** freezes, rekeys and signatures that an earlier release made, since it recorded none. Nor rows that another machine has signed, and that a gateway holds. The ledger would have to check the name, which needs a new rule version.
