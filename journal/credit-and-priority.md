# A gateway that is offered too much

**The problem.** One gateway on one core confirms about 20,000 single payments a second. Offered four times that, it confirmed about 3,000. It read
requests so late that their senders had timed out, and each unread transfer stranded its sender's later nonces. Nothing made the node's own work go
first either, so a flooded gateway fell behind the chain, and told nobody of blocks that were signed.

**Refusing does not help,** because a refusal costs a fifth of a payment. The excess must stay at the client, in order.

- **Credit.** A connection may open only a few streams beyond those that have been read. Its credit falls to 8 when its bytes wait for 250 ms,
  and grows as they are read in time. Each connection decides for itself. The other option was a loop that deals out the outbox's room among all connections;
  it needs a sort of every connection ten times a second, and a figure from the outbox.
- **Rest.** Go has no priorities. So while a signed block waits to be shown, a slot that has worked for a client stays idle for up to seven times as long.
  A client's new work gives way to its own replies in the same manner.

## Measured

Single waiting payments from eight addresses, by a client that obeys the limit, sends its oldest first and gives up after 5 s. That client is not in
this repository. The gateway has one core. Each figure is payments told a second.

| Offered a second | 20,000 | 25,000 | 40,000 | 80,000 | 200,000 |
|---|---|---|---|---|---|
| f6bf1b3, three runs | 5,996; 18,934; 10,800 | | | 3,233; 3,172; 3,453 | 2,853; 3,204; 3,185 |
| With credit, three runs | 11,775; 13,559; 13,522 | 12,977; 13,799; 15,187 | 13,198; 14,077; 13,494 | 13,880; 13,554; 15,451 | 12,030; 14,216; 12,990 |

The two rows cannot be compared closely: the second shared its 32 processors with the outage below, and even its first column was past what its core could do.
Against each run's best, 80,000 kept 100, 95 and 100%, and 200,000 kept **87**, 100 and **84%**, where the target is 90. Honest wallets' p99 was 2.4 to 2.6 s.
These runs came before unused credit was given back.

**A minute with no quorum,** at 5,000 payments and 20,000 reads a second, with three gateways of three cores. Nothing was refused. In the 20 s afterwards a
separate process's reads had a p99 of 364, 81 and 96 ms. The load's own reads had 6,140, 1,961 and 125 ms, of which 5,939, 1,308 and 18 were its own lateness.
The longest waits were 65, **80** and **78 s**, with 7, 691 and 222 tries that timed out. Those timeouts led to the last item below.

**With that mended,** one run of each on a busy machine. The gateway told 20,549, 24,497 and 20,423 a second when offered 20,000, 80,000 and 200,000, so ten times
kept **83%** of the best. An outage at 1,500 payments a second, on one gateway of two cores, had nothing refused, no timeout, and a longest wait of 62.8 s. Afterwards the
separate process's reads had a p99 of 114 ms, and the load's own 2,103 ms, with the load itself 1,098 ms late. The outage at 5,000 a second has not been run again.

## What went wrong on the way

- **Connections that took turns mixed up a sender's nonces.** A client fills one connection and then the next, so they are now read to the end in the order that they
  fell behind. With new connections of a client that is behind also starting at 8, the p99 of admitted payments at ten times fell from 11 and 15 s to 6.
- **Rest was nearly free.** A turn at reading is charged 2 ms at most, and its rest can be 50. A client with a backlog of replies could have idled every slot. Rest is now charged in full.
- **A lowered limit could stop Go's client for good.** It counts streams that it has promised to callers, and opens none while those are over the limit. Nothing was then read,
  so no credit was earned. Unused credit now grows fourfold every 250 ms.

## With the shipped clients

The first flood by the Go client collapsed a gateway. `bench/overload phones`, `services` and `strangers` repeat it: five addresses, TLS, and a gateway
on about a fifth of a core, so that the load has room. Each figure is payments a second whose proofs were checked, in seconds 8 to 24.

There were four causes.

- **Credit ended at the socket.** A wallet first proves its account. Such a read is quick to take in, so its connection kept its credit while reads queued and were refused.
  They starved the payments. A request now uses credit until it gets a slot.
- **Credit counts requests, and a batch can be seconds of work.** Batches timed out and came again, larger. The clients now keep a window of transfers, which halves at a late answer or a refusal.
  A submission may also wait 2 s before it is refused, since a refusal strands later nonces.
- **A wallet that was kept waiting sent its whole backlog again,** to unblock itself. It now leaves out what its own calls are sending.
- **The load's shared connections** dialled round the credit, and mixed up a wallet's posts. They now obey it, as an edge server should. So `phones` is a crowd behind such an edge,
  and part of its gain is the load's. In `strangers` each wallet has its own connection.

| Scene | Offered | Before, on a shared machine | 5689e6f, three runs, with three scenes at once on another machine |
|---|---|---|---|
| `phones` | 1,000 | 999; 1,010 | |
| | 2,000 | | 991; 1,223; 1,072 |
| | 4,000 | | 883; 929; 955 |
| | 10,000 | 88; 76 | 1,210; 967; 998 |
| `services` | 10,000 | | 5,287; 4,941; 3,988 |
| | 40,000 | 524, at 50,000 and with 160 services where there are now 40 | 5,093; 5,471; 3,557 |
| | 100,000 | | 3,817; 3,053; 1,538 |
| `strangers` | 500 | | 156; 161; 241 |
| | 2,000 | | 81; 85; 162 |
| | 5,000 | 73 | 142; 169; 201 |

**The collapse is gone for the first two, but the target of 90% is missed.** Against each run's best, `phones` kept 73, 76 and 89% at four times, and 100, 79 and 93% at ten.
`services` could do about 5,000 on that machine. At eight times that it kept 96, 100 and 89%, and at twenty times 72, 56 and 39%. On the shared machine 5689e6f told 1,223 for `phones`
at 10,000, and 7,737 for `services` at 50,000. Honest wallets at a sixth address were all paid, with a p99 of 2.4 to 4.7 s.

**`strangers` is not mended.** Credit cannot hold back a wallet that has one request and a connection of its own. Even its lowest rate was too much, so its capacity is unknown.
Honest wallets' p99 was 3.2 to 15.6 s there. A public gateway needs an edge.

**Tried.** Reading a busy connection in the queue of the work that it brings told 487 and 276 at 10,000. Dropping credit straight to 8 when one request begins late told 2,129 at 10,000 and
1,801 at 4,000, and with a least window of 256 services told 11,290 at 50,000. Those are single runs, and better than what was kept. The gentler rule was chosen so that one pause after an outage does not take a reader's credit,
and that benefit has not been measured.

**Letting replies queue for 2 s does the flood no clear harm.** Without it `phones` told 739, 1,231 and 1,115 at 2,000; 1,078, 1,049 and 1,010 at 4,000; and 891, 1,358 and 896 at 10,000. Only at 4,000 is that higher, by a tenth.

### Credit now falls at once

The gentler rule's benefit was then measured, and there was none. These are three runs of each, in turn, on a machine that ran nothing else. [Raw](../bench/results/one-gateway.jsonl), and [for the partition](../bench/results/tail.jsonl).

| | Credit falls by one | Straight to 8 |
|---|---|---|
| `phones` told, at 4,000 | 841; 1,272; 1,114 | 1,374; 1,347; 1,270 |
| At 10,000 | 1,055; 809; 841 | 1,239; 1,367; 1,496 |
| `services` told, at 40,000 | 5,605; 5,361; 6,164 | 6,238; 5,793; 4,703 |
| At 100,000 | 4,482; 4,185; 3,779 | 5,072; 4,881; 3,194 |
| Reads' p99 after a partition of 30 s at peak, with 20 signers and bare requests | 683; 526; 413 ms | 290; 338; 296 ms |
| The longest wait then | 37.7; 36.2; 35.8 s | 36.7; 36.2; 33.8 s |

In the floods the second column also had a least window of 256, which a phone's one transfer never meets. Services gained nothing clear from the two changes, so the window stays at 512.
The partition's machine was short of processor time in both columns, and an outage at full size has not been run with this rule.
