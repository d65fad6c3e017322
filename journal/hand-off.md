# Where the seconds of a hand-off go

Measured with 200 signers in five regions, at 5,000 transfers a second; see docs/performance.md.

**A silent producer** leaves a gap of 3.5 to 3.7 s: the interval, 750 ms of lateness, a round trip for the
mandate, and 300 ms of gathering. The first design allowed 1 s of lateness. Proposals were never near
that late in calm running, at ten times the load either, so it is 750 ms.

The worst waits, 5.8 s, are a whole interval longer than the gap explains. Gateways send their transfers to
the successor once they see its mandate, and the far ones' last batches miss the first block. One hand-off
in the same run, to a producer that had just been leading, had a worst wait of 4.0 s, so cold links are the
likely cause. Two cures were considered and not built:

- Date the first block when it was *due*, so that the second follows at once. It is within the rules, but
  a block's time would stop meaning when it was sealed, and would hide stalls from anyone reading headers.
- Have gateways send to the likely successor as soon as they see cause, a round trip earlier.

**After a partition with an equivocating producer** the first run missed its 5 s. From the healing: 1.8 s until
links were back and the two proposals met; three mandates within 150 ms, since every rung of the ladder
had a quorum; the highest of them the equivocator's own, a lap ahead, which cost 1.4 s; and then 1.2 s of
gathering, which had grown with each of the partition's failed turns.

That last part was my shortcut. I had dropped the rule that a producer stops waiting once every connected
signer has reported, on the ground that it must wait for transfers anyway. But only the wait for locks
needs to grow. With the rule back (a47c90c), and 300 ms as the floor, blocks resumed in under 4.8 s.

**Left.** The backlog of that partition takes about 14 s from the healing to clear, where 7 signers on one
machine take 6. Each `stuck` mandate halves the [window](sizing-blocks.md), although in a partition that
says nothing about the signers' speed, and wallets' retries load the gateways at the same time. I did not
measure which matters more.
