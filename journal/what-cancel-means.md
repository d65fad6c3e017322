# What a `cancel` that succeeds means

## The problem

`cancel` closed a ref that the payment did not use: in another currency, beside a refund's or a link's own, or not at all for an order. It then exited with 0.

## The choice

Exit status 0 means that all which this machine has ordered under the name is proven unpayable, and that the name is closed. So each command leaves what it has ordered where `cancel` finds it: in the store, among the planned rows, or as an order's note. An id, `--ref` and `--all` choose from those, in every currency of the key.

| Question | Options | Chosen |
|---|---|---|
| An unknown name, on a network with several currencies | Demand `NAME@CODE`, or close it in each | Each. A demand would break every script that cancels a name ahead of time |
| A currency in which the key has never been paid | Fail, or note the name on this machine | The note, and say so. Failing would stop every firm that holds only one currency |
| An order that has not begun | Close each row, or use up its nonce | The nonce, which the name's close takes anyway. At first `--all` closed the rows too, which made a postponed invoice unpayable |
| An order that has begun, on a machine that did not draft it | | It fails, and says where to cancel it |

## The cost

One least fee for each currency that the key holds, and one for each nonce up to an order's, to at most 32.

**Not covered:** rows that another machine has signed, and that a gateway holds. The ledger would have to check the name, which needs a new rule version.
