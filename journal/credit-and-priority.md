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
