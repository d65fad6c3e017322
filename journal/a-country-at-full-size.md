# A country at full size

Nothing had run on many machines since stripes took the place of the relay trees. One machine of 32 cores carries a country's rate with four signers, or 200 signers at a sixth of it, but not both: 200 signers with 40 million accounts need over 500 GiB, and over 100 cores in the surge.

## The questions, written before the runs

1. Do 200 signers in five regions, with 40 million accounts, carry 30,000 transfers a second and the surge through the faults of `bench/country`?
2. Do they hold 250,000 a second for three minutes, with 30% of the weight mute and a p99 under 4 s?

Each is tried with 20 signers first. The second waits until the first is answered.

## The room that they need

A machine has 4 GiB for each core, and about 24 GB of free disk. A signer holds 2.5 GiB of accounts. Ten minutes of a country are 20 million transfers, or 3.3 GB, beside 1.8 GB of snapshots.
So two signers share a machine of 4 cores, and the heaviest of each region has one to itself. At the ceiling a signer writes 7.3 GB and checks signatures on 2.5 cores, so no more than two fit a disk, and they need 8 cores.
