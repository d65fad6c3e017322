# One of each

**The problem.** The product grew from 35,000 to 49,000 lines in one round, and each problem got a mechanism of its own. A review
counted seven of some. The aim was to keep one of each where one will do, and to get lines back.

| Mechanism | Before | Now | The one that stays |
|---|---|---|---|
| A channel that is closed at each change | 6 written by hand | 1 | `wait.Change` |
| A token that wakes one worker | 8 | 1 | `wait.Bell` |
| A pause that doubles | 7 | 2 | `wait.Backoff`, and the Go client's |
| A small file with a checksum | 3 formats | 1 | `durable.Save` and `Load` |
| A command's file that appears whole | 3 | 1 | `durable.Replace` and `CreateSecret`, which share their steps |
| All the paths of a Merkle tree | 2 | 1 | `ledger.MerkleTree` |
| Fair queues | 3 | 3 | |
| Rules by which the largest gives way | 5 | 5 | |
| Networks for tests | 6 | 5 | The node's tests now run the real mesh over `wan.Memory`. |
| Modules in `go.mod` | 88 | 69 | Pebble went. |

**Few lines came back.** The copies were short. Sharing them took about 80 lines out of the product, and an interface to the disk of our own
put 130 in. Searches for unreachable functions, options that nobody sets and repeated runs of lines found next to nothing.
A benchmark of 405 lines went, whose question was settled. A wrapper for metrics was written and thrown away: it saved a few dozen lines, and left two styles.

## Why the rest stay

**The gateway's queue and the peers'.** We built the peers' queue on the gateway's, and measured both in simulated time. An honest peer sends ten jobs
of 0.1 ms in a row, once a second, while greedy origins send jobs of 100 ms. This is its median wait for all ten, in 200 rounds:

| Greedy origins | On the peers' queue | On the gateway's |
|---|---|---|
| 1 or 10 | 1 ms | 1 ms |
| 50 | 1 ms | 4 s |
| 250 | 59 s | 49 s |

The gateway's queue gives an idle client no credit, so a small peer can wait for a whole round of dear jobs. The peers' queue cannot serve a gateway either: it scans
all that waits for each job, and needs a goroutine for each. The last row is a weakness that we had not known of. With 250 origins a round takes 25 s, in which the peers' queue
forgives what each has spent. So that many addresses could starve the calls of a gateway that is not listed, until [that was mended](forgiving-strangers.md). Members do not wait in the mesh's queue.

- **The pool's queue** shares no time: it holds batches, and joins one gateway's small ones so that their signatures are checked together.
- **Who gives way** differs in what is lost. A gateway evicts by rank and weight among 100,000 holdings. The mesh drops a crowded origin's newest link, and never on a tie, so an old gateway
  stays; or it drops the peer that reads least. The pool drops the newest spare batch, to keep nonces in order. The relay drops the oldest early chunk. All that they share is the search for a maximum.
- **The client's backoff** is two lines, and a public package may not import `internal`.
- **The archive's pause** after a failure, and **the relay's** between asks, do not double: one follows the outage's length and the other a round trip.
- **The other networks.** `wan.Memory` carries bytes for whole nodes. The simulator's has no goroutine, so that a seed replays. The relay's has 200 nodes with
  limited uplinks, which would take 60,000 TLS handshakes on a real mesh. The pool's and the syncer's are short scripts that tamper with one frame or reply.

## Pebble

Pebble was kept only for its interface to the disk and the test disks behind it. With it came 18 more modules, a crash reporter among them, and one test compiled the whole
database and its C. Now `internal/sys/vfs` is the interface, `internal/lab/memfs` loses what was not synced, and `internal/lab/faulty` fails any call.
Before Pebble went, `memfs` and Pebble's disk were given 3,000 random histories, and after every step a crash left the same files on both. That held whether nothing
unsynced survived or all of it did. Compiling and linking the quick tests from an empty cache fell from 336 to 253 seconds of processor time, in one run of each.
