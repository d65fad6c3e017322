# Trying to break large windows of refs, hand-offs, spares and approvals

No confirmation was lost, no ref was paid twice, and no answer was wrong. There were two bugs: [a spare on another chain](a-spare-on-another-chain-took-over.md), and [rare snapshots in buckets](refs-made-a-buckets-snapshots-rare.md). Each run below was made once, on real processes that shared five cores, so no time here is a figure of the product.

## The window of refs

A driver paid bulk transfers of 1,024 rows, each with a ref. After each it took an earlier one at random, and sent its bytes again, looked one of its refs up, or ordered some of its rows again under the old claim, singly or in a new bulk transfer. Rows that were ordered again paid another account, whose balance had to stay as it was.

| Network | Refs | Limits passed | Faults |
|---|---|---|---|
| `--quick`, 4 signers | 14 million | Memory given back; the window moving by its 4,096 blocks | Each role killed and wiped; damaged files; a paused gateway; all killed twice; all data lost, and a signer wiped again during the restore |
| 2 s blocks, 2 signers, 301,000 accounts | 43 million | Blocks of over 65,536 stubs; a full window of 2^24; the ring wrapping at 2^25 | A gateway killed, and wiped; a signer and a gateway killed after the wrap |

All of some 28,000 second orders were skipped, or refused as used or lapsed.

We also read the ring, the sieve, the growth of the index, patches over uncommitted blocks, the install of pieces, replay, the round of pockets and the guard for limits that tests do not reach, and found no fault. Pockets, changes of keys and openers were only read, and not run at size.

## Hand-offs and the thaw

Five signers with `--quick` took about 100 overlapping faults in three minutes: pauses of signers, producers and gateways, kills, clean stops, slow disks, one-way links, partitions, equivocation and reorgs. Three times, two signers were frozen in turn and every node then lost its data. All 148,000 payments were confirmed, and the audit found nothing. The longest gap between blocks was 10 s.

## Approvals

On a private network, `submit` counted no approval of another proposal, none that was cut short, and none twice. It gathered from signers that had just been killed, two runs at once agreed, and a rival proposal was refused afterwards.

## What is left

- **Nobody can approve between a notice and its change.** `approve` then calls the proposal out of date. So if a signer loses its data after `submit --notice-only`, its approval must come as a file, which worked. The guide now says to keep it.
- **A signer with a slow link chases snapshots while its peers replay.** At 100 Mbit/s it installed one after another, since the pieces of the window seldom stay the same between two. It caught up once its peers had.
