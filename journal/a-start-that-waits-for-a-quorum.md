# A cold start waits for a quorum to load, and not for the slowest

**The problem.** At full size, with 40 million accounts, half of the signers had opened their data 7.3 s after a restart, 90% after 10.1 s, and the last after 34.8 s. Blocks resumed only then, since [a cold start needs every member's answer](cold-start.md).
A later run had 8.0, 9.7 and 13.0 s; 70% of the signers had opened after 8.6 s, and gateways and producers, with 8 cores, after 4 to 7 s.

## Answering while the accounts load

An answer is made of the vote journal and the last head, which take milliseconds to read. Only votes need the accounts.

| Option | Verdict |
|---|---|
| Wait for the last member only for a while | No. That brings back the fork that the wait prevents. |
| Run the whole node at once, and have every use of the accounts wait | Not built. The tip can fall once the replay meets damage, and every part would have to allow for that. The signer would also count as active long before it could vote. |
| Keep the node's links, and hand them over when it has opened | Not built. Peers choose tellers and deal stripes among those who are linked, so every ordinary restart would be a mute signer for seconds. |
| **A small answerer on links of its own, which end before the node makes its real ones** | **Built.** To its peers it is a signer that started, answered and crashed. So no frame changes, and the last release takes its answers. |

It begins after a second of opening, dials nobody, and ends a link once the peer has asked nothing for 0.6 s. Producers have none, since nobody waits over 5 s for one. [Gateways got theirs later](bugs/cold-start-waited-for-a-gateway.md).

**Why the guard is no weaker.** The answer comes from a new `tenure.Machine`, given the same journal and the disk's last head. The answerer can save nothing, so it stays silent wherever a real start would have doubted its disk, and the signer is then missing, as before:

- Its journal is lost, or one of its last 1,024 heads has a vote that the journal lacks.
- A peer's status has such a vote. Our first design read only queries. But a peer sends its status first, and that is how images of different moments expose each other, which stand-ins rely on.
- The heads do not lead from the newest checkpoint to the last one, or the disk lacks that block.

If the slow signer alone has a block, the others learn of it, and wait until it can serve it. The simulator plays both cases on the real rules, in opening_test.go, and `internal/node/opening_test.go` has one case for each doubt.

**Measured** on real processes: four signers with 8 million accounts on three busy cores, of which one ran for 5% of the time until it had opened. The other nodes were of the earlier code. Runs alternated.

| Seconds from the restart | Before | After |
|---|---|---|
| The others have opened | 2.7, 3.1, 2.7 | 2.1, 2.9, 2.9 |
| The slow one has opened | 15.8, 15.4, 16.2 | 10.6, 19.4, 19.4 |
| 40 blocks of 50 ms are signed | 18.1, 17.8, 18.5 | **6.0, 7.4, 8.5** |

**Cost.** A slow signer shakes hands with each peer twice or more, and may share its cores with a network that is already at work. In an ordinary restart, each peer has a mute link to it for 0.6 s in every 6.

**The misleading warning.** Seven signers had said that they were "no longer waiting" for the last. They had been answered by active signers, and stayed wary for another reason. Now only a signer that goes on without its witnesses says so.

## Opening

We timed `chain.Open` on a real signer's folder: 40 million accounts, of which a million paid, and 1,923 blocks with 2.9 million ref transfers after the snapshot. It had two cores of a busy virtual machine.
With a cold page cache, and 10 s of rest in which the host took the free memory back, in three alternating runs:

| | Before | After |
|---|---|---|
| Seconds | 11.1, 12.1, 11.4 | **7.5, 9.5, 9.0** |
| User time | 9.5, 11.0, 10.7 | 6.3, 7.6, 7.1 |
| Kernel time | 10.2, 9.4, 9.3 | 6.8, 6.7, 6.1 |

**The limit** is mostly memory. The state takes 2.7 GB, which costs 9 s of processor time at the 0.3 GB/s of the full-size machines, and about 5 s here. Hashing 3.4 GB takes 1.3 s, reading 2.1 GB 0.5 s, and some 55 million cache misses 0.7 s if they overlap. On two cores that is 5.8 s there, and about 4 s here.

| Change | Processor time that it saved by itself |
|---|---|
| Dropping each piece from the page cache once it is read, so that 1.6 GB less is touched | 3 to 4 s, which was 2 s of the wait |
| After the replay, hashing the leaves that changed, where it hashed their whole pages | 1.2 s. Traffic over all accounts would leave a third of that. |
| Hashing sixteen leaves and transfers at a time, which was done for the calm path | 2 s |
| Prefetching the index's slots | 0.5 s. Larger batches of plain reads gained 0.1 s. |
| Joining keys and values with no append for each field | 0.2 s |

A second restart within minutes now reads its keys from the disk.
**Not built:** hashing only once, after the replay. It would save 0.2 s more, but a damaged snapshot would be indexed before it was known to be one, and equal keys take an index hours.

A gateway opens as a signer does. Its API listened 70 ms later, and its index then took 4 s of processor time in the background.

**What stands in the way.** Fresh memory is half of what is left. The index takes 1.7 s, and the replay 2.3 s on one core.

## From the first block to an empty backlog

In the later run at full size, with 50 ms blocks and before these changes, every node was killed at 0 s and started at 10 s. The first block was sealed at 24.7 s, and the longest wait was 50 s. The loads ran up to 4.7 s late, so that figure is void, but the blocks show what happened.

Until 43 s they carried 60,000 transfers a second, of which 30,000 were new. Signers had checked a block 300 to 1,200 ms after its seal, against 170 in calm, and nine hand-offs each left a gap. Once those ended, blocks carried about 80,000.
The first came 1.3 s after the first block: a gateway that has restarted has an empty outbox, so it takes the outage's backlog to have gone before the wallets have sent it again.
At 60,000 a second, each second by which the first block comes sooner takes two off the longest wait.
