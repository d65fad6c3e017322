# What a wallet cannot prevent

These losses and refusals were looked at once more, for a cure within rule version 4 and the promises as they stand. Each section names two cases that the program cannot tell apart, or two promises that it cannot both keep. They are arguments, and no fix was built for them. The deadline, the fee and the old refs stay listed as losses, since a new rule or a price could end them.

## A cursor that was moved by hand

K7. A person moved a replicas' cursor with `UPDATE`, and a backup from before that is restored. The database, the plan and the chain are then, byte for byte, those of a service that skipped nothing and must credit those deposits. A trigger could refuse such moves from now on, but the moves of the past are in no record, and whoever may run the `UPDATE` may drop the trigger.

## A deadline while dates stand ahead

U9. While dates stand still in an outage, a payment signed before it and one signed after it have the same bytes: the same deadline and the same last height. A signer that refuses the first refuses the second. A wallet could refuse to sign in a slip, but E203 promises that short payments then still go through. A second deadline, by the wallet's clock, is a new signed field. [The deadlines' page](deadlines.md#dates-that-run-ahead) has the options.

Two more were weighed, and not built. An honest gateway could time each transfer by its own clock, and drop it after its span. But a transfer that has reached a producer is out of that gateway's hands, and one that is posted again looks new, so no wallet could be told "never". A wallet could leave a close with the gateway, to be sent at the deadline. But a close is valid at once, so any producer could cancel a payment that is in time.

## A cancel in an outage

To the producer, a gateway that holds a close behind a stalled link looks like one that is dead or has nothing to send. To be sure of every close it would have to hear from every gateway before its first block, so one dead gateway would stop the chain. Any shorter wait can be outlasted. The wallet is told truly which of the two won, and `cancel` fails. [Five ways to lose](refs-in-pools.md#a-cancel-in-an-outage) that a wait does close have been closed.

## The fee of a skipped row

The fee is a frozen rule. A wallet that signs a bulk transfer cannot see another machine's that is still on its way, so it can only avoid the fee by sharing no signature, or by an exact nonce. The first is `Singly`, which replicas use, and which gives up what bulk transfers are for. The second takes one bulk transfer in a block, so 200,000 rows would take 200 blocks, and none on a busy account.

## Old refs after a refounding

The earlier network cannot be asked. An earlier release wrote nothing down when another machine took a row's nonce, so its store is the same whether the row was reported rejected or never heard of. And a genesis that names no currency is the same whether or not the earlier network had a seizer. `genesis` keeps the codes of a file that `last-balances` wrote, so only a hand-made one can drop them. To doubt every row on every unnamed network would put a question to all plain users for this case. A wallet could mark each seizure in its store from now on, but the stores in question were written by releases that did not.

## A payment that a freeze overtakes

queues-1. A payment to X is pending, perhaps in a signer's review, and a freeze of X is ordered. Either the freeze waits, and X spends meanwhile; or the payment goes to an account that is proven frozen, though its caller did not allow that; or the payment is rejected. A freeze must not wait, and the guide promises that an order to a frozen receiver is rejected. The third is also the only one that can be undone, by a new order.

## A confirmed payment with no quorum

ledgered-7. A gateway that hears 60% of the weight cannot tell a stall from a chain that goes on without it: the 40% that it does not hear make a quorum with liars among the 60%. In that case another gateway has shown the payment as `anchored`, and to answer `confirmed` makes a status fall. Its own base node proves nothing, since that may be cut off with it. The answer that is marked as old exists, as `allow_stale=true`. To give it unasked would bring back the wrong answer that the refusal was made to end, for every client that reads no header.

## Still open

A new pocket's reserves (tills-1) and freezes with the caller's ref (tills-11) are [cured for orders that go by themselves](exact-nonces-for-lone-orders.md). For the rest, the cure costs more than the bug.
