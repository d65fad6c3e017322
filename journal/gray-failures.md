# Things that hang or crawl

Quillway survived nodes that die. Five scripts on real processes showed that it did not survive things that only stall. None lost data.
The drill `gray` now plays these faults under load. Figures marked *simulated* are from that drill: 4 signers, 2 gateways, 30 transfers a second, 2 s blocks.

## Logs and buckets

With the log readers of two signers of four stalled, a payment was not confirmed in 45 s: the voting loop was writing its line about a hand-off. With a queue of 1 MiB in front of the log, it took 2 s.

The queue drops the newest lines, since the first lines of an incident say the most. Looking for the rest of the kind found four more:

- Go ends a process whose standard error has no reader, so a collector that died killed its node.
- Libraries logged around the node's logger.
- A node that had failed could hang on printing why, and so never be restarted.
- A gateway followed the links in its bucket's path before it started, and a hung mount never answers that.

## Slow disks

A gateway synced three times in a row for each block: the body, the head and its witness mark. At 800 ms that is 2.4 s for each 2 s block, so it fell behind without end.

| Option | Result |
|---|---|
| Confirm before the disk has the block | Not built. A gateway's memory of what it confirmed is what exposes signers' old disks. |
| Write the mark only when heads are fetched ahead | Not built. It moves the limit from 670 ms to 1 s, and the gateway then falls behind as before. |
| **A group commit: all bodies, all heads and the mark, side by side** | Chosen. Any number of blocks takes one sync's time, so the lag is bounded at any speed. |
| Also tell the syncer of signers' heights from their vouching | No gain: a p99 of 4.4 s against 4.2 s. Taken out. |

| Every gateway's syncs, simulated | p99 of a payment | Longest first read of a new wallet |
|---|---|---|
| 800 ms | 4.2 s | 3.1 s |
| 1.5 s | 7.7 s | 13.6 s |
| 3 s | 14.7 s | refused throughout |

On real processes with syncs of 800 ms, one run of 14 had a payment of 17 s, while signers kept their pace. The machine was very busy, and the logs were not kept. The other runs, one of them on starved cores, had 5 s at most, so the cause is not known.

The group commit is used only once a head has taken 100 ms to save. It reads each block back to execute it, which a quick disk need not pay for.

Hung disks could not be played in simulated time, since nodes held a `sync.Mutex` while they synced. Five locks became `wait.Mutex`, which queues on a condition variable, and now they can.

### Reads at gateways that all crawl

A gateway that is over 2.5 s behind refuses to speak of the present. With every gateway's syncs at 3 s, signed payments went on, but a new wallet could not learn its nonce.
Yet an answer is right as soon as it has every block that was confirmed before the read came, however long that takes.

| Option | Result |
|---|---|
| Answer from blocks that are not yet on disk | Not built, for the same reason as confirming from them. |
| Always hold the read | Not built. One slow gateway would cost its clients their whole 4 s, where they now move on at once. |
| **Refuse with `slow`, and hold a read that then sends `Prefer: wait`** | Chosen. Clients ask every other gateway first, and then give 8, 16 and 32 s. Simulated, the longest first read took 11.7 s. |

A gateway of an earlier release never says `slow`, and so is never sent the header. The Python client and the load's bare requests do not send it, and are still refused.
The test is `TestBalancesCanBeReadThoughEveryGatewaysDiskCrawls`.

### Signers that all crawl

We had this down as a delay. Measured over 150 s, it was an outage: from 5 s a sync, hardly a block was signed. A block takes five syncs, and the slack never grows beyond 16 s.
Quicker disks also cost a hand-off or more for every second block. A signer that comes back from its disk has not read the heartbeats that came meanwhile, and gateways complain of waits that no producer could shorten.

Now a signer does not count its own saves as the producer's silence, and allows a block six of them (`internal/tenure/owndelay.go`). It goes by the shorter of its last two, less an eighth of the slack, so a sound disk or one pause changes nothing.
We did not raise the slack's limit: it grows by an eighth for each failed rung, which would take minutes. Simulated, with 4 signers and three seeds:

| Every signer's syncs | Blocks in 150 s | After | Hand-offs | After | A payment's p99, in s | After |
|---|---|---|---|---|---|---|
| 800 ms | 33 to 34 | 36 to 37 | 16 to 18 | 0 | 8.9 to 9.2 | 7.9 to 8.0 |
| 1.5 s | 16 | 19 | 18 | 1 | 23 to 26 | 15 |
| 3 s | 5 to 6 | 9 | 15 to 16 | 2 | 53 to 82 | 29 to 30 |
| 5 s | 0 to 1 | 4 | 11 to 12 | 7 | until the fault ended | 57 to 58 |
| 8 s | 0 | 2 | 9 to 10 | 5 | until the fault ended | 87 |

A payment waits for two blocks, so ten syncs are the disk's own delay. At 5 s there is still a hand-off for each block. We guessed that six syncs were too few, but eight left six hand-offs and a p99 of 63 s, so the cause is [another](bugs/bug-72e50e95-crawling-disks.md).
The test is `TestBlocksAreSignedThoughEverySignersDiskCrawls`. A producer's disk is not allowed for: with every producer's syncs at 800 ms, 1.5 s and 3 s, an earlier run had a p99 of 2.1, 11.3 and 14.4 s.

## Health

With half the weight hung on its disks, the doctor said that 100% was ready. Each node reported the last state that its loop had published, and a loop that hangs publishes nothing.

A node now times every call to its disk, and every step of its rules, while they run. After 10 s it says so in `/readyz`, in an alarm, and to any doctor that asks. Simulated, the doctor named each hung disk 12 s after the fault.

We did not make "no recent block" fail `/readyz`. Every node would then fail it in a stall, which names nobody, and a proxy would have no gateway left to hold payments.

## Connections

A gateway whose base node's name had a dead first address was unready for 135 s, which is the kernel's limit on one attempt. And with DNS down, a cut of 8 s stopped payments until DNS came back.

A deadline alone is not enough: Go shares it between the addresses in turn, at 2 s or more each, and the clients give a whole request 4 s. So one dialer now starts an attempt every 250 ms, and puts the winner first for next time.
An address that accepts and then says nothing goes last. The dialer asks DNS for every connection, and after 250 ms or a failure takes the last answer.

A node also saves the answers in its `data`, since an outage of DNS is just when operators restart things. One with an empty disk must wait for DNS.
Node.js overlaps its attempts by itself. The Python client gives each address 4 s. Neither remembers addresses.

## What runs out

A gateway's certificate expired, and no log, metric or doctor said so. Now all three warn first. A fixed notice of two weeks would be always on for a certificate of six days, so the notice is at most a quarter of the life.
Free disk space and open files are warned of too. Memory is not. The certificate's files were also read under a lock that every handshake took, so a hung mount would have stopped all of them.

## Versions

Between nodes of two releases TLS failed with no reason that either could read, so the doctor blamed the firewall. A node now offers every version that there has been, finishes the handshake, and only then hangs up on one that it does not speak.
That names even a node of 82e19f7, which knows nothing of this. Reading the version from the other side's first message would have been simpler, but anybody can send that under any key.

## A region at new addresses

Signers that had all moved reached those that had stayed, but not each other. The change that records their addresses needs a block, and so their votes.

We considered signed records of addresses, spread by gossip. That needs a new setting, a store and a rule for which record is newest. Instead a node asks a member where a lost peer's link comes from, which needs no state.
It does not work through address translation, where `peers` in the config remains the way.

On real processes, with three signers of six and a producer moved, a payment was confirmed 33 s after they started. Before, it was not in 105 s.
