# Honest producers' chunks did not add up

**Found by** the last full-size runs before 72e50e95, in which nodes logged that 91 times. With 30% of the weight frozen, wallets also waited 31 and 7.4 s, against 3.2 s before. Carrying streams over was the suspect for both.

The line now has a `why`. These are the causes that are known:

- **A carried block was sealed before its producer had read what nodes hold,** if the order to seal was already waiting. Nobody was then supplied. A model that reviewed the design found that.
  The builder now heeds the holdings as soon as it has carried. `TestAProducerHeedsWhatNodesHoldThoughItMustSealAtOnce`, in internal/blocks, shows it.
- **The last producer's junk was still in the signers' sockets.** That made `TestAProducersJunkDoesNotOutlastItsTurn` fail in one run of 60. We first blamed carrying here too, but every line said that chunks were missing.
  A node asks Linux to hold only 128 KiB unsent, while the lab's connections held 4.25 MiB each. In four runs, honest blocks were fetched whole for 5 to 6 s after the liar's turn. With 512 KiB, only the first one was, in each of 29 runs.
  So that test's network now holds as little. No real link has been tried.

## No regression with 60 signers

`bench/country --plan frozen --signers 60 --rate 5000 --accounts 100000 --connections 20` ran on one machine of 32 cores with no IFMA, for each version in turn. These are the p99s of the worst 30 s. Every audit was clean.

| Scene | 7b93f157 | With the fix |
|---|---|---|
| 30% frozen | 2.96, 2.90 and 2.88 s | 2.88, 2.85 and 2.85 s |
| Two blocks, in a partition (`--plan equivocation`) | 9.66, 7.07 and 7.13 s | 6.27, 5.54 and 5.57 s |

Neither logged the line while frozen. In the partition 7b93f157 logged it 94 to 103 times, and the new code 103 to 140 times, always for missing chunks.
That says nothing certain of 200 signers at 30,000 a second.

## What is left

These were read, and not run. Each costs a fetch, and no wrong verdict.

- A node whose report of its holdings is late or lost is not supplied. Nor is an unlisted gateway, which makes none.
- Under a slack of 1.07 s, a node gives a stream up before it has asked for a lost chunk.

## The test of large sockets

`TestJunkInLargeSocketsDoesNotOutlastItsTurn` used to play the whole network, and ran only on request. In 40 runs it failed twice. Yet the longest gap between blocks was 3.6 to 8.8 s, and the test began to measure only three blocks after the liar's death.
It failed only when the liar had sent a second batch of junk just before it died. So it mostly passed because it missed the bug.

- **A harsher scene did not make it steady.** With sockets of 16 MiB, and the liar killed two intervals after its first junk, two runs had gaps of 11.1 and 2.8 s. With small sockets that scene missed its target too, at 6 and 7 s.
- **The test now plays one signer, in package `peer`.** The signer withdraws three blocks' parcels, and the next frame must arrive within a second. That takes 6.7 s every time, so the test runs in CI as an open bug's. With small sockets the same demand is met. The whole network is still played with small sockets.
- **The bug is still open.** The cure is a window on the bulk lane that the peer acknowledges, for which probes and echoes would do. That was not built, since every block would pass through it. Whoever builds it should also drop `LimitUnsent` from `TestAProducersJunkDoesNotOutlastItsTurn`.
