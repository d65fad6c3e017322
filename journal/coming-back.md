# Coming back

**The problem.** A signer with 40 million accounts, on two cores and under 5,000 transfers a second, has 20 s after a
crash and 120 s from an empty disk. Both had been met, but at a kind moment and on a chain half an hour old. All figures
here are single runs on a shared machine.

## The opening balances

Of 70 s from an empty disk, 31 went on deriving opening balances that the snapshot then replaced. Now a node that drops
old bodies, and has neither a snapshot nor a first block, starts without accounts. If anything is anchored it asks peers
for a later snapshot, and builds the opening only if it gets none. At the founding nothing is anchored, so nobody waits
for a peer. A node that keeps every block needs the opening anyway, and builds it at once.

`bench/recovery` then took 36 s, twice, over round trips of 60 to 220 ms. In the first run the snapshot took 17 s, as it had
with no delays: 16 pieces in flight were already enough. Replay took 16 s. We had meant to overlap the two, but the node used
52 of the 72 core-seconds that it had, so the gain could not be more than 10 s, and we left it.

## An old chain, from an empty disk

`BenchmarkAge` showed that a chain one day old already added 71 s. A node goes over the heads twice, once to judge the
anchors and once to keep them with their certificates. Each pass waited a round trip for each 512 heads, and each
certificate cost two pairings. Four changes, measured only together:

- Certificates are checked in batches, with random factors and one pairing for each signer (`ledger.SignerSet.VerifyAll`).
  Grouping by signer, and not by set of signers, is needed because each block has a different 70%.
- An answer holds 2,048 heads, and the next is fetched while the last is checked. Only heads under a valid anchor are
  fetched that way: after a forged one, honest peers would seem to lie.
- The second pass starts while the first is under way.
- Base blocks are fetched eight at a time.

| Age | Before | After | Heap |
|---|---|---|---|
| A day | 71 s | 12 s | 35 MiB |
| A week | | 70 s (84 s on a busier machine) | 83 MiB |
| Eight days | | 83 s | 83 MiB |
| A month, 1.3 million blocks | | 300 s | 291 MiB |
| A day, with 20 s base blocks | | 29 s | 49 MiB |

**So 120 s holds for about a week, and no longer.** What is left is curve arithmetic, 280 µs a head: 72 to hash the message,
72 to unpack the signature and check its group, 43 for the factor, and 82 to add up and pair by signer.

**Weighed and not built.** An anchor's hash vouches for the heads below it, so their certificates could be kept unchecked
and checked later. But the node would then serve, and the judge believe, certificates that a liar gave it, unless every
reader knew the difference; and the time would still grow with age. Linking anchors by history proofs would spare the heads
altogether, but a history root is only the signers' word for the parents, and the judge exists for when they lie.

## A restart

We had believed that judging every anchor again at each start was free, since the chain has already checked the same
certificate. But each node gathers its own, so the anchor's is seldom the same, and each anchor also costs a look at old heads.
That is 0.3 s on a chain a day old, 1.9 s at a week and 6.7 s at a month. The judge now saves its final rulings, each time 64
are new, and starts after them if the base fork and the signed chain both still hold the last. A start takes 0.03 s at all three
ages, besides the accounts. It still reads its copy of the base chain through, and keeps 64 bytes for each anchor.

## The worst crash

That is when a snapshot is nine tenths written, which leaves 200 blocks to replay, and with a cold page cache. It took 7.7 s,
6.4 of them before the node listened. An earlier run took **29.7 s**, with compilers on the network's cores and a load
average of several hundred; that network's own p99 was 46 s. Opening a folder from that run, alone, took 9.7 and 6.4 s cold and
5.8 s warm, with the kernel's share varying from 2 to 7 core-seconds. No part of it stood out (the index 3.1 core-seconds, hashing
2.8, executing 1.8), so nothing was changed. This disk reads 1.6 GB/s, and a slower one adds the time to read 2.3 GB.
