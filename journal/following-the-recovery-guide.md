# Following the recovery guide

Somebody who wrote none of it followed [the guide](../docs/operate/recover.md) on real processes, with an operator's slips, and attacked address records and the links in buckets.

Unless a row says otherwise, a network had four signers, two producers and three keepers on loopback, with 2 s base blocks and 20 transfers a second. Several shared three cores of a machine that was heavily overloaded, so quick blocks came at 8 to 15 a second, and every time is an upper bound. A watcher kept the hash of each height that any gateway showed. It also asked the gateways in turn, with no token, for the status of transfers at the edges of `anchored` and `final`.

## What it found

- [A damaged link hid its neighbours](bugs/a-damaged-link-hid-its-neighbours.md), and a restore never ended. Fixed.
- [An anchor outran the buckets](bugs/an-anchor-outran-the-buckets.md). The stop is open, and the alarm and the guide now name the way out.

## The targets

| Fault | 2 s blocks | Quick blocks |
|---|---|---|
| Every node is killed and loses `data`: the first payment, with no command. The target is 60 s. | 9.2, 10.5 s | 9.5, 12.9 s |
| Every disk goes back 9 to 12 s, and the buckets do not: blocks that were replaced | None in two runs | Four runs. One lost no block. Two lost those of the last 0.2 s and 0.5 s, which no bucket had. One stopped for good, at an anchor. |
| The same: the first block after `accept-lost-votes` | 7.4, 7.4 s | 7.3 to 7.8 s |
| One keeper of three is dead: the longest gap between blocks. The target is 5 s. | 2.4 s in 7 minutes | 0.8 and 1.3 s, in 3 minutes each |
| With stand-ins, a cold start without one signer and one keeper: the first payment. The target is 20 s. | 7.0, 8.3, 8.9 s | 7.6, 7.8, 8.1 s |
| Statuses that fell | None in 27,000 reads | None in 9,000 reads |

The quick runs on old disks had 20 s base blocks, but for the one that stopped. In them a bucket was at most 1.2 s behind. The audit rightly failed the network that had lost blocks. That is [the loss that no rule can prevent](buckets-as-witnesses.md#what-is-left), and with quick blocks it is the usual outcome of this fault. A fifth quick run is left out: a compiler had starved it, and it was ended while its blocks came slowly.

Beside the dead keeper, signers had 64 MiB disks that were a third or a half full, and 300 or 400 transfers came a second. They dropped blocks, and never used over 39 MiB. A keeper and a gateway with no history both gave a proven statement from the first blocks. When the keeper came back it filled its gap in 33 s with 2 s blocks. With quick ones it took 14 s after one minute away, and was not ready within 70 s after three, twice, while it had too little processor to keep up.

## The guide, at both paces

The watcher saw no block replaced in either run. The audit passed with 2 s blocks, and did not finish within its 150 s with quick ones.

| Section | Slips | What came |
|---|---|---|
| A lost disk | A key with mode 644; `init` in the folder; a bucket's folder that was not made again; the old machine comes back | The first two are refused with the remedy. The bucket filled itself once its folder was made. Two copies of a signer ran for 15 s, with no gap and no evidence. |
| A restored disk | Two of four keep their old `votes` | They notice, and the doctor names the procedure. One `accept-lost-votes` was enough. |
| A cold start | `stop-waiting` on a stopped signer, and before the base role is up; `accept-lost-votes` in its place | Each is refused. Blocks came 5.8 s after the right command. |
| A lost quorum | The command on a running signer, on one that has its votes, and twice | Each is refused. With every `data` and every `votes` deleted after a clean stop, blocks came 6.5 s after the restart. |
| A forged anchor | A wrong `trusted_block` | It did no harm. No anchor was forged. |
| The base role | Its `data` goes back 12 blocks | Payments went on, and with the alarm's `mine_to` they became final again. |

Spare Bitcoin nodes were only read, and no fault was found. Not played: a disk that is full, resumed memory, a lost key of the base role, and a block that is locked and lost.

A signer that was wiped just as the settings changed voted again within 5 s, three times at each pace, and nobody was convicted.

## Address records

These ran with 2 s blocks, on an open and on a private network.

| Scene | Every signer has every link |
|---|---|
| Two signers, both producers and a keeper move, three times running | 4.4 to 10.0 s |
| The others move too | 7.9, 8.1 s |
| The first come back on `data` that has their own old records | 4.5, 5.8 s |
| They move back to where the settings say | 2.5 s |
| All have moved, and every `data` is lost | 7.2, 8.9 s |
| An empty signer at a new address, with no member where it is listed | Never, as the guide says; with one member under `peers`, 6.8 s on the private network |

A second copy of a gateway stayed cut off, and harmed nothing. No process ran with a wrong clock, since a Go program ignores `libfaketime`; the tests of package `peer` cover that.

A network of 792f9efc was upgraded in part, and rolled back, with a clean audit. Two upgraded movers linked in 10.5 s. A mover on the old release did not find them in 45 s, as the changelog says, and payments went on. An old gateway with empty `data` came back on a bucket that had `links/` and `addresses`.

**The cost.** A mesh of 100 members ran in one process, once. Each link carries two calls in each direction, a second or two after it is made. That is 27 kB and about 22 ms of processor time for each node, beside 226 ms for its handshakes. In calm there is no call. With 30 members dead, each node makes two calls a second, of 5 kB together.

## Links in a shared bucket

Two gateways shared a bucket across regions, with `trace_blocks = 20` and 500 ms blocks on both chains. After six reorgs and six kills of a gateway, `bucket verify --deep` passed. Then every node lost its `data`, again and again.

| The links were | First payment |
|---|---|
| As the gateways left them | 46, 33 and 27 s |
| Put back to an early copy | 70 s |
| Cut short in the last batch | 45 s |
| Damaged in the first batch | Never; after the fix, 54 s |

These runs were the most starved of all. [A quieter machine](a-whole-backup.md#the-newest-links) gave 12 to 14 s for sound links, with `trace_blocks = 100`; these runs do not confirm that figure.
