# Whole nodes in simulated time

## The problem

There were two ways to test under faults, and the worst attacks fell between them. [The simulator](simulator.md) runs the real
rules, but knows nothing of bytes, of fetching a block, or of the pool. [The drills](drills.md) run everything, but cannot fail on a
long wait, because the machine may be to blame. So the simulator found no attack worse than about 11 s, while on real processes a
producer that served one block slowly held wallets for 75 s, and no test failed.

The drills were also slow. On two cores `make test` took 20 minutes, and often failed.

## The options

| Option | For | Against |
|---|---|---|
| Teach the simulator bytes, fetches and the pool | Fast, and replays exactly | It would be a second copy of the very code in which the bugs were. Not built. |
| A new harness of whole nodes under `testing/synctest` | A prototype reproduced the slow server and the mute relays | A third set of faults, scenes and checks to keep. |
| **A second way to run a devnet's nodes** | Every fault, drill and audit is used again, and a new drill is tested both ways for nothing | The lab's clients must all connect through one package. |

The devnet already worked out what each process should be, and sent it signals. So the change is small: `process` may be
goroutines that imitate SIGKILL and SIGSTOP, and loopback may be a `wan.Memory`. Each simulated drill gets a copy of the test program to
itself, on one core, since a process has only one loopback.

Go's runtime can be patched so that a seed replays exactly, and so that a sync can take time. The tests do without: a patch would have
to follow every release of Go. The price is that a failure may take several runs of its seed to come again.

## What went wrong on the way

- **A mutex stops the clock.** Simulated time moves while a goroutine waits for a channel, but not while it waits for a `sync.Mutex`.
  The devnet holds its lock while it waits for nodes, so that lock is now a channel. `net/http` writes with a mutex held, so
  the lab's own connections never make a writer wait.
- **`long-range` had a race in its script.** A forgery that branched at or below the first anchor had nothing to offer a newcomer, and
  the drill then rightly said that its fault had not taken place. It now waits for a second final anchor first.
- **`junk-flood` missed its target at once, with a p99 of 6.5 s for 4.** Only a processor paces its flood of 655,355 transfers. Where work
  takes no time, the flood just fills the gateway's link for 17 s, which no target covers. It is played only on real processes, as before.

## The meddlers

Each earlier liar knows the frames that it lies with, so it finds only the attacks that its author thought of. A meddler reads only the
first byte of a frame or call, and lets a seed pick what happens to each kind, to which peers, and when. A new kind of frame is attacked from the day
it is added. A plan leaves most kinds alone, since a producer that mistreats everything is merely replaced.

### What they found

The drill `meddlers` was run 474 times on networks of 4 to 24 signers, and 14 times on large seeds (12 or 24 signers, at 200 or 1,000 transfers a second),
with 406 different seeds in all, while the code and the drill were both changing. No run broke a promise or crashed a node. The worst p99 was
2.5 s with 30% meddling (target 3.5), and 4.9 s with the producer and a gateway too (target 8).

One run missed its targets. On seed 10106, blocks came 34 s after the last partition had healed. The meddlers turned out not to be needed.
These are single runs of 24 signers in five regions at 1,000 transfers a second, after a partition of 30 s:

| Every node's link | 30% of the weight | Blocks resumed after |
|---|---|---|
| 100 Mbit/s | honest | 15.6 s |
| 100 Mbit/s | mute | 53.2 s |
| 150 Mbit/s | mute | 11.1 s |
| 250 Mbit/s | mute | 1.9 s |

The producer's window never closes below about 24,000 transfers, and a producer sends up to 18 copies of each. That is about 70 MB, which a link of
100 Mbit/s takes 6 s to carry. The logs show turn after turn ending before its block had arrived, each with another block as large. **This is not
mended.** The operator's page now asks for 250 Mbit/s. A mend would have the producer stop filling a block while its own queues are long.

The search is weaker than a person. Its first 106 seeds ran on code that a slow server could still hold up, and none found that attack, which needs a padded
block and two steps in the right order. The meddlers do not forge, and they do not learn from what works.

## Tests in layers

`make test` now has the quick tests, the drills in simulated time, two drills on real processes, and TypeScript. With an empty build cache, on two cores of a
busy machine, it first took 8 min 51 s. Half of that is compiling and the quick tests, and both cores are busy throughout, so only less work helps. A third of a simulated drill's
time goes on checking votes, and the rest is spread thin. So the four heaviest drills were left to `make test-all`, and the next run took 7 min 51 s. As tests were added, later runs took 8 min 30 s and 9 min 13 s.
On two cores `make test-all` plays every drill both ways in about 21 minutes. There it found [a node that never caught up](bugs.md) when it was starved.

Later four more drills were left to `make test-all`, which spares a cold `make test` about 80 s of a core.

CI first ran all the steps that wait on the clock side by side, with every drill at once. Over 300 nodes then shared one disk, a sync took up to 5 s, and
faults missed their moment. So `make test-all` now runs by itself, five packages and eleven drills at a time.
