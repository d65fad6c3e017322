# Measuring on one machine

The runs are in bench/results/one-machine.jsonl.

**A busy machine misleads.** Among other work, 200 signers collapsed, and the suspects were the ticks, the
gossip, the pings and Go's scheduler. On 32 quiet cores they kept up, and a signer's profile showed
little of those: signatures of transfers took 43%, and the rules with their pairings 13%. What did cost
was sending every vote to everyone (journal/gathering-votes.md). Sending signatures only to gateways
and the producer was among the changes that took p99 from 2.98, 3.04 and 3.10 s to 2.67, 2.75 and 3.14 s,
and with 82 liars from 47 s to 26 s. Old and new did not alternate, and the ranges overlap.

**The peer needed tuning.** With its settings for 16 validators, 50 took 4.5 s at only 2,500 a second,
which would have put us more than ten times ahead. With no `timeout_commit` and a gossip pause of 50 ms
it carries 4,000, and the lead is six times.

**Two ideas for the read tail of a 4-core gateway failed.** A block ends 10,000 waits at once. Each idea
alternated with the unchanged program, twice:

| | Read p99 | Transfer p99 |
|---|---|---|
| Unchanged | 98, 123 ms | 2.11, 2.14 s |
| Waking waiters 2.5 times more slowly | 68, 92 ms | 2.35, 2.41 s |
| Unchanged, on a busier host | 267, 272 ms | 2.19, 2.21 s |
| 512 MiB between collections, in every node | 1.6, 6.1 s | 2.71, 7.70 s |

The first buys a little for reads with the number that matters. Why the second is so much worse was not
found; first touches of memory are dear in a virtual machine. After the gateway began to admit work only as
fast as it gets through it, it used 2.1 cores in place of 2.7, and reads took 16, 26 and 138 ms.
