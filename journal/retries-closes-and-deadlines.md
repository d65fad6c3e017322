# What a wallet may do unasked

**The problem.** Testers had a wallet pay 100,000 in fees where 20 were allowed, pay a payout's 30,000 twice, and make a payment of 7 s after 40 s. In each case the wallet had decided something for its caller, in a place of its own.

## A bulk transfer that is given up

It stays valid, and each row that was paid meanwhile costs its fee again.

| Option | Extra fees | Why not |
|---|---|---|
| Go singly only with a receipt | All, after a false 413 or one cancel | It mends one case of three. |
| Close its ref first | One close | An honest proxy's 413 would cost a fee that nobody allowed, and rows would need a new way to wait. |
| **Give its ref to whatever replaces it** | None | Chosen. If it is cut into three, all three have the ref. The ledger takes one, and the other two are signed again. |

A gateway that always says `ref_used` could then have it signed anew for ever. So a bulk transfer that is given up counts as a miss, and the sender moves on.

Another process knows nothing of that ref. Its bulk transfers have the same refs only if they have the same rows.

## The fee of a close

A wallet closes an expired payment by itself. With no limit, that close now costs no more than the payment would have. Holding only a named fee to this was weighed. But a caller who named none agreed to the fee at the time of the order, and not to one 5,000 times as high.

## From which date a deadline counts

A wallet has two clocks: its device's, and a block's date with the time since. The second is never ahead of the chain, but is behind by the block's age.

| Option | A clock an hour ahead | A right clock, in a stall of 20 s |
|---|---|---|
| The later of the two, as before | An hour late | Right |
| Always the chain's | Right | A payment of 7 s is born expired |
| The device's, unless it is over 10 s ahead of the newest block | Right | Right, if the wallet has ever seen the two agree |
| **That, with the gateway's `Date` header as a third opinion** | Right, even in an outage | Right |

The third option was built first. But it left a new wallet unable to tell a stall, or a producer with old dates, from its own fast clock. The gateway's word moves the date only between the block's and the device's, so a liar gains no more than the first option gave it.

A clock that is under 10 s ahead is believed, so a deadline can be that much late.
