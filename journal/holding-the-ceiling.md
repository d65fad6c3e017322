# Holding the ceiling across regions

[Before](a-country-again.md#the-ceiling-150000-and-not-250000), 40 signers in five regions fell behind at 250,000 transfers a second, and then carried 170,000 to 190,000 with idle cores.

## The questions, written before the runs

One machine of 32 cores cannot carry that rate with five gateways and signers in five regions, and simulated time does not see what work costs.

1. With the larger outbox, does that network recover? If not, is a producer held back by its window, by its pool's lock, or by an empty pool?
2. Does it hold 250,000 for three minutes with a p99 under 4 s? If not, what rate does it hold? If so, do 200 signers?
3. Do 200 signers with 40 million accounts meet every scene of `bench/country` on the final code, on links of 1 Gbit/s?

## Why it stayed behind

**A block was shut to the backlog for the first half of its interval.** Spare transfers must leave room for owed ones that have yet to come: twice the promised rate, at the largest size of a transfer.
With promises of 260,000 a second, that was more than the whole block until a second before the seal. Nearly all of a scattered backlog is spare, since no gateway can see that it executes, and a spare transfer holds up its sender's owed ones.
A producer takes 300,000 to 450,000 in a second. So blocks had about 385,000, whatever waited.

We found it by logging every step of the builder in run M. It took almost nothing for exactly a second of each block, with its window open and 800,000 executable transfers in its pool. The kept room now shrinks at least evenly over the interval. That still covers the promised rate. Where the promises may need over half of a block, a late burst above them may wait one more.

**Wrong guesses.** We had blamed requests that are turned away whole, and the load's own limits. The first is an effect, and the load never reached the second. Then we blamed the outbox's room, mended it, and ran M for no gain. That was a cause too, but the second one.

[The model](scattered-backlog.md) had missed both, because its blocks were filled in an instant and signed in 0.8 s. Now it fills them evenly, keeps that room, and signs them in 1.6 s. What a client sends again then misses the next block, so the outboxes must hold two blocks more, much of it twice.
These are its first 15 blocks after a slow spell, in one run each at a tenth of the size, scaled up. The load is 500,000, and a block may take 750,000.

| | In a block |
|---|---|
| Neither change | 444,000, falling to 395,000 as on the machines |
| An outbox of 20 s of the promise, and not 10.7 s, by itself | 457,000 |
| The kept room shrinks evenly, by itself | 596,000 |
| Both | 742,000 |

The larger outbox costs up to 0.7 GB more at a promise of 52,000 a second, and nothing below 26,000.

## Why it fell behind

- **Elections and hand-offs.** A winner now carries over what the last turn streamed, and gateways allow longer for very large blocks (d9d290cd, 0cff8b7e). In O every winner's first block was whole.
- **Writing a block.** Votes wait for it. On 45 machines, 80 MB and a sync took 166 to 301 ms, but 28 to 53 ms if the last 80 MB had just been dropped from the page cache: these kernels hand unused memory back to their hosts.
  So the store now drops a block of over 32 MiB as it writes the next. On the same 20 machines, a signer's median for checking the roots and writing went from 0.25 s in O to 0.12 s in P. Such a block is later read from the disk, whose cost we did not measure.
- **The builder is one goroutine.** In M it fell to 100,000 a second while the last block was being settled. It now lets go of the pool's lock an eighth as often. In `BenchmarkBusyProducer`, in turn on four busy cores, a transfer took 2.5, 2.7 and 2.6 µs, against 2.8, 2.9 and 3.1.
  Guessing a nonce's page, fetching a sender's next entries early, and looking up accounts on several cores each gained 6% or less, within the noise, and were left out. Executing is 60% of what is left. **This is the next limit:** it leaves a producer half as much again as the ceiling, at best.
- **A map of the entries that several gateways have sent** took 1.65 s of 8 under that lock in R, since in a backlog most entries are such. They now carry a list. `BenchmarkSentAgain` gave 0.60, 0.67 and 0.52 µs, against 1.24, 0.97 and 1.16.

## The runs at the ceiling

They were made [as before](a-country-again.md#how-the-runs-were-made), at 250,000 a second on 3 Gbit/s. Mute signers were two to a machine. Producers logged each step of the builder, which is all that differed from the commits named.

With 30% mute, every other signer is needed, so one starved machine sets the pace. **From O on we chose the machines:** a probe of 5 s ranked them by how much time their hosts withheld, and the worst got the mute signers and the loads.

| Run | Nodes | Signers | |
|---|---|---|---|
| M | b4284160: only the larger outbox | 40 | Fell behind at once. 11 hand-offs for backlog, and about 175,000 a second. Stopped after 70 s. |
| N | e16adcd8 | 40 | Collapsed: 18 hand-offs, and about 55,000 a second. Three needed signers had two thirds of their time withheld. Stopped after 70 s. |
| O | 25d52018 | 40 | **Held for three minutes, with a p99 of 3.98 s** in the worst 30 s, which were the first. The longest wait was 4.4 s. No hand-off. |
| P | 408088d4, on O's machines | 40 | One block took 2.4 s, 3 s in, and cost a hand-off, so the first 30 s **missed, with 4.8 s.** Calm windows later had 3.1 to 3.2 s, against O's 3.3 to 3.5. |
| | | | After 80 s we froze a needed signer for 5 s. The longest wait was 10.6 s. Blocks then carried 315,000 a second, and **the backlog had gone 28 s later.** |
| R | b03353fa | 200 | Fell behind at once. 11 hand-offs for backlog, and about 170,000 a second. Two of the 63 needed signers had two thirds of their time withheld, though the probe had found none. Stopped after 50 s. |
| S | d57c4bbc, with the two changes for a signer's heap | 40 | Held, but the first 30 s **missed, with 4.35 s.** A producer that had a third of its time withheld took only 185,000 a second, and lost its turn. Later windows that we looked at had 3.2 to 3.5 s. |
| T | The same, on S's machines | 40 | The same producer, and two hand-offs. It was meant only to trace the first 20 s, and our script missed that producer's port. |

O and P confirmed all 45 million, and their five audits each were clean. S confirmed all too, but neither it nor the stopped runs were audited.

**The first 15 s are the hardest.** A signer's heap then grew by 2 GB, at 3 s for each on these machines, and the slowest took 0.8 s to write a block in both O and P.
So a signer no longer gets the collector's extra room, which is for walking waiting transfers. And the lab's lossy disk, which real nodes lack, no longer takes new memory for each block.
From P to S, the needed signers' mean time from a proposal to its check in those seconds fell from 0.59 to 0.29 s, and their memory from 4.7 to 3.7 GiB, for no more processor time. The two changes were measured only together, and on other machines.
A producer's heap still grows by 3 GB, and its builder is now what fails first.

**Hand-offs still make a slow signer worse,** as N shows: no producer can help it, and each one loses time.
