# Why a full network collapsed, and what makes the slope gentle

**The problem.** One machine of 32 cores held 250,000 a second for 16 s, but [three runs of a minute](roofline.md#a-whole-minute) fell to between 55,000 and 187,000, and never recovered.
We suspected the disk's write-back, a snapshot, the collector or a hand-off. It was none of them.

**How we knew.** Totals over a run could not tell cause from effect, so we wrote `bench/timeline`, which prints a line for each block. This is part of one run of 268ab8ca's nodes:

| Second | In the block | Gateways' cores | In one outbox | Of those, behind a gap | Its requests held, of 256 MiB | |
|---|---|---|---|---|---|---|
| 10 | 412,000 | 10 | 329,000 | 0 | 154 | |
| 16 | 512,000 | 10 | 443,000 | 1,000 | 241 | A few short blocks have left a backlog of under a second. |
| 18 | 479,000 | 10 | 359,000 | 167,000 | 229 | The memory has run out, and batches were refused for it. |
| 32 | 414,000 | 14 | 659,000 | 582,000 | 250 | |
| 42 | 115,000 | 21 | 706,000 | 693,000 | 250 | The room for queued transfers is full. There has been no hand-off. |

## Five causes

1. **The memory for waits was not in the budget.** It was 256 MiB whatever the promised rate. At 125,000 a second a gateway's waits hold 150 MiB in calm, so a backlog of one second filled it, while the outbox had room for eight.
2. **A gateway that was short of time refused its oldest requests.** That suits reads. But each refused batch strands all of its sender's later ones, which were then checked, held, timed out and sent again.
   On four cores this began the collapse within 6 s, with memory to spare.
3. **The room for queued transfers went to whatever came first.** It filled with nonces that were a minute ahead. From then on the gateway checked each signature, and only then found no room. Nothing was refused sooner, since that rule
   applied only while blocks were full, and they were nearly empty.
4. **The load made holes of its own.** With two million transfers open it dropped batches unsent, so none of a bulk sender's later nonces could ever confirm. That is why blocks fell to nothing. It now sends them late.
5. **Recovery cost more than calm.** A change of turn had every node check the voided stream's signatures again. And only the last block was kept in memory, so a batch that was sent again was looked up on disk, a transfer at a time.

## What each change gained

The small network is one signer, two producers, two gateways and the load on four cores with IFMA, of a busy machine. It carries about 85,000 a second. Each figure is one run.

| Change | Offered | Confirmed a second |
|---|---|---|
| Memory for waits follows the outbox. Queued room goes to the nearest nonces. The load sends late. Voided streams and four blocks are remembered. | 170,000 | 12,000 |
| And a client's batches are served nearest nonce first, and the farthest are refused at their first bytes | 120,000 | 80,600 |
| The same | 170,000 | 79,500, and 76,300 in a later run |

So on a small machine the order of the queue is nearly all of the gain. We had expected the first row to be enough. Its four changes were not timed apart, except that the first shows in the timeline: at 250,000 a second
the requests of a gateway that is behind now hold up to 550 MiB, and none is refused for memory.

**The order** is how far a batch's first transfer is ahead of its account, which needs no lock and no state. It ranks only one client's work, so nobody gains on another client by it.
Requests that have no order take turns with the batches by age. One cost remains: someone at the same address as a bulk sender can keep nearer batches ahead of it, where before the two were refused alike.

**A voided stream** is remembered as the very bytes that passed the check, and its table is made only if the turn does change. So calm pays nothing for it.

## What failed

- **Rationing queued room as it ran low,** and not once it had run out. Two senders could then no longer park 131,000 transfers each, though there was room, and the scene `far-gateway` failed.
- **Refusing whole batches from the first transfer that was out of reach.** The drill `junk-flood` failed, since it expects an answer for each transfer. A gateway now answers each until its refusals come to a whole outbox.

## Considered, and not built

- **Sending each signature's x coordinate with it.** Finding it is 38% of the check with AVX2, and confirming it would be 1%. But every link would carry 20% more, or 40% where senders differ, and with IFMA it saves only 0.7 µs.
- **Keeping the open block when the same producer wins an election.** A turn's first block still carries 10 to 25% too little at 250,000 a second, and those transfers are the p99. It would not help when the producer changes.
