# A deadline is a time

`valid_until` is a height, so an outage stretches it: a payment that was given ten minutes was paid after eleven. A till wants to give 7 s, and then have a proof of "paid" or of "never".
[The protocol](../docs/protocol/refs.md#deadlines) has the rules.

## Where it goes

The top bit of `valid_until` would have cost no bytes. But such bytes already mean a height under versions 1 to 3, and what bytes mean never depends on the version. And a wallet needs both bounds, as below. So a flag adds eight bytes.

## Which date decides

Signers execute a block while it streams, before it has a date.

| Option | Why not |
|---|---|
| The parent's date, as Bitcoin uses past times | After an outage the parent is old, so the first block could take anything that had expired in it. |
| Signers' clocks alone | A node that replays has no such clock, and no header would prove "never". |
| **The block's own date, checked when it ends** | Chosen. A draft keeps its earliest deadline, which costs one comparison for a transfer. The producer must foresee the date, or fill the block again. |

## Old dates

An old date is signed, so that fast clocks cannot stop the chain. A producer could therefore date a block 1 ms after its parent, an hour late, and include whatever had expired since. Signers now withhold their pledge, which is the one vote that commits to nothing.

The first idea was one limit of 2 s at the moment of the pledge. But a backlog is taken oldest first, so under overload every block would have a transfer at its deadline, and checking can then take over 2 s: each producer in turn would be refused.
Going only by when the proposal came has the opposite fault: a signer that was paused while it checked would pledge ten minutes later. So there are two limits, of one grace for the proposal and three for the check.

That leaves clocks. With 35% of the weight an hour fast and 30% away, the fast signers hear only 35% that disagree, and refuse every block that has a short payment. A steady stream of tills would stop the chain for good.
So after a lap of failed turns, the producer leaves out whatever a quorum might refuse. Such a network then made a block in each lap, [which is mended](bugs/fast-clocks-slowed-the-chain.md). These cases were reasoned, and are tested on the rules alone; no drill has skewed clocks.

## Dates that run ahead

After a slip of an hour, dates move 1 ms a block.

| The wallet signs | Then |
|---|---|
| Its own clock, plus 7 s | The payment has expired before it is sent. |
| The last date, plus 7 s | It lasts for an hour. |
| The last date, plus 1 ms for each block in 7 s | Right, but a wallet whose own clock is slow cannot tell that from a slip, and its payment would last 4 ms. |
| **The later of the two, plus 7 s, and a height too** | Chosen |

The height allows one more second, since the first block of a hand-off comes early. In simulated time, with 2 s blocks and dates 0, 10 s and an hour ahead, payments of 3 s were all confirmed, and one of 7 s was provably over after 6 to 10 s.

**What is left:** in an outage during a slip, neither bound moves. Signers could count the outage against the deadline. But payments that are signed after it have the same deadline, since the date has not moved, and would be refused too. A close that is sent in the outage covers the case.

It was looked at again, and has no cure within rule version 4:

- A deadline by the wallet's own clock lies before the chain's date, so no block could have the payment. A second deadline would be a new signed field.
- Pools could drop what they have held for longer than its span. But a producer seals its next block during the outage, and signers cannot tell that block's payments from new ones.
- A wallet can now tell a slip from its own slow clock, by a gateway's. It could then refuse every payment with a deadline, but that would stop all tills for up to an hour, though no outage came.
