# A backlog that is scattered over gateways

**The problem.** Across five regions, a network that fell behind at 250,000 a second [never recovered](a-country-at-full-size.md#the-second-question-no). Its cores idled, and its pools held a million transfers behind missing nonces.

**How we knew.** Those runs had no gateway's metrics, so we made a model: five real outboxes and a real pool in simulated time, with round trips of 40 to 280 ms. Its 160 senders at five addresses take each batch to one gateway after another, as the load does.
Blocks take a quarter of the load for 24 s, and may then take 750,000. Work takes no time, and there is no HTTP. It failed as the machines had, with 1.15 million stranded.

    go test ./internal/pool -v -run FallenBehind -backlog-tenths 10

## Causes

Once a sender's own gateway is full, its batches land on all of them, behind gaps. Only the producer can join them up, and only as far as the first batch that no gateway has.

1. **Room went to far nonces.** The reach was the free room, so each block that freed some let in a random part of the backlog. Between clients the oldest entry was evicted, which is the nearest. One machine never showed that, since its load has one address.
2. **Queued transfers had a quarter of the link's window,** less whatever else was on its way. That is at most 29,000 a second over 280 ms, for a promise of 52,000.
3. **A batch that was cut short cost its sender a block,** since the client hears of the refusal only when the rest is confirmed.

[The reach](../internal/pool/reach.go) is now the distance at which a client's room ran out, and the farthest entry makes way.

## What each change gained

Thousands in a block while there is a backlog, in one run of the model each. The load is 500.

| Change | Blocks |
|---|---|
| None | 140 to 180 |
| A window of 20,800 for queued transfers, by itself | 120 to 230 |
| The new reach, by itself | 460 to 750 |
| And a batch is judged by its first transfer, or passes if it follows a nonce that is held | 360 to 750 |
| And only if that nonce has just come; the reach tapers as room runs low | 380 to 640, with a fifth fewer signatures checked |
| And the window allows for sending each transfer twice: 41,600 | 730 to 750, as with no window at all |

The middle rows helped at a fifth of the size, where the window is no limit. There, whole batches took blocks from 103 to 150 up to a steady 150, of 150.

**A deeper backlog failed again.** After a minute at an eighth of the load, at a fifth of the size, blocks had 70 to 100 of 150. The nearest entries were then 20 s old, and were evicted as junk.
Sparing those whose senders are being served gave 90 to 150. And a client's reach was forgotten whenever a block took its last entry. With that mended nearly every block is full, at the whole size too.

**Tried for no gain:** measuring from the account's nonce and not from the run; lifting the limit on queued entries in full blocks; shrinking the reach faster. Tapering over the last sixth of the room, and not the last third, gave 580 to 750.

**On real processes,** with five gateways in regions on four cores, outboxes of a tenth of the size and 20,000 a second, the backlog of a pause of 20 s had gone in 20 s, where it took 32. That is one run each, from one address.

**On many machines it is not shown to be mended.** A run with all but the two changes for a deeper backlog (7b93f157) still carried only 140,000 to 200,000 a second, with 300,000 to 700,000 stranded.

## Transfers that are sent again

With senders that all differ, a small network that had fallen behind ended with empty outboxes and blocks of two thirds of the load. A gateway spent 37% of its time finding, on disk, transfers that were confirmed over four blocks before.
It now keeps [a digest](../internal/history/resent.go) of each block for 48 s, which is about 0.5 GB at 250,000 a second. That work left the profile. The p99 was 35 s, against 46 and 35 before, so the busy machine showed no sure gain in waits.

## What is in the way of the targets

**A new virtual machine's memory.** Touching a GiB for the first time took 2.1 to 2.8 s there, and 0.08 s once it had been used before. One run at the ceiling touches about 39 GiB, much of it in its first seconds, when six cores are spare.
That fits the kernel's 9 to 12 cores in [first runs](gentle-slope.md#measured), though we did not try a first run on memory that was touched beforehand.

**One slow block is enough.** These are all the runs of a minute on the machine of 32 cores. The three that were audited were clean.

| `bench/target` | Nodes | Confirmed a second | p99 | |
|---|---|---|---|---|
| `distinct` | 2ce11e47 | 113,000 | 47 s | On a new machine. |
| `ceiling` | 873aa5be | 18,000 | 136 s | On a new machine, whose host withheld 17 cores. Not audited. |
| `ceiling` | 873aa5be | 181,000 | 27 s | It held until a block took 1.2 s to check and save, 14 s in. Then came 11 hand-offs. |
| `distinct` | 873aa5be | 166,000 | 15 s | It held 200,000 until the disk stalled two blocks for 1.9 s, 50 s in. Then came 9 hand-offs. |

Calm takes 26 cores at the ceiling, and 29 when senders differ. Once waits pass the load's 5 s, each transfer is sent again, and a gateway takes 30 µs for it in place of 19. No core is left to catch up with.
In `ceiling` half of an outbox was still behind gaps, which we did not trace.

**Old and new in turn,** with 64 GiB touched beforehand and no audit: 2ce11e47 held 250,000 three times, with a p99 of 2.53, 2.49 and 2.54 s. The first of those was the machine's first run, which bears the guess about memory out.
325e565f held it twice, with 2.49 and 2.56 s, and then confirmed 214,000 with 12.0 s. We have no logs of that run. In calm both use the same processor time, but three runs cannot say whether the new code falls more often.

**A signer's time** among 16, with IFMA on four busy cores, is 6.2, 6.6 and 6.8 µs, against 7.1, 7.3 and 6.8 for 82e19f7, in turn. In a short profile signatures were a third of it, and nothing else over an eighth. So even free signatures would not reach 60%.

**Ten times the ceiling,** with four signers on one of four busy cores, gave wallets a p99 of 3.2 and 3.0 s, with no hand-off. Signers have 0.7 s of checks left at the seal.
Narrowing the lead for spare transfers sooner gave 3.03 s, and going by the open stream's own pace 2.95 s. Neither was kept.

**The archive** sealed 512,000, 483,000 and 496,000 a second on four busy cores, over three segments with blocks of 60,000.
