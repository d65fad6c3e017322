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
