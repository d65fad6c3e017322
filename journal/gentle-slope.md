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

**A batch's scalars** are now added up as whole numbers and reduced once for each key, and a batch's accounts are read together. They were not timed apart. With all of this a signer went from 9.3 to 8.3 µs at 250,000 a second,
and a gateway from 21.4 to 19.1, in one run each.

## Measured

These ran on the quiet machine, with AVX2 and no IFMA. The first of each pair is 499b15d6 less its last small commit and before it was rebased, with a few lines that logged times. The second is 13dde018.

| `bench/target` | Confirmed a second | p99 | |
|---|---|---|---|
| `ceiling` | 250,000; 249,457 | 2.98 s; 2.92 s | Clean audits, no refusal and no hand-off. The worst 30 s had 3.17 and 3.02 s. 26 cores were busy. |
| `ceiling` for 36 and 40 s, as the first run on a new machine | 139,000; 156,000 | 34 s; 32 s | Blocks went on throughout. Before, such a run fell to nothing. |
| `distinct` for 30 s, the first only | 200,000 | 3.84 s | 30 cores were busy. It was not audited. |
| `surge` | all | 2.28 s; 2.40 s | Clean audits, and no refusal. |
| `overload` for 14 s, the second only | 18,622 in blocks, of a ceiling of 17,542 | 4.01 s, against 2.04 in calm | Two hand-offs, as at 24,000 a second too. Another benchmark ran on other cores. |

**A new virtual machine is another matter.** In its first run the kernel takes 9 to 12 cores, where it later takes 3. We take that for the host backing memory that has never been touched, but did not prove it. The machine then cannot carry
250,000, and the promises are 260,000. So gateways complain, hand-offs make short blocks, and outboxes fill to 10 s deep. Wallets' waits time out at 5 s and they send again, which doubles a gateway's time for a transfer.
The slope is still steeper there than it should be. An outbox that went by what blocks take, even when they are not full, would keep the queue short; but [a stranger could abuse that](owed-and-spare.md#options).

**Where a wait goes at 250,000,** as the median from the seal: the proposal comes at 25 ms, the state root is checked at 69, the block is on disk at 337, it is committed at 387, the gateway shows it at 451, and a large batch is answered at 610.
So writing 81 MB, twelve times on one disk, is half of it. That is the next thing to shorten, with a turn's first block.

**In `overload`** we did not trace the two hand-offs. On four cores with IFMA the same scene, at 160,000 a second, had none, and wallets' p99 was 3.1 s.

## What failed

- **Rationing queued room as it ran low,** and not once it had run out. Two senders could then no longer park 131,000 transfers each, though there was room, and the scene `far-gateway` failed.
- **Refusing whole batches from the first transfer that was out of reach.** The drill `junk-flood` failed, since it expects an answer for each transfer. A gateway now answers each until its refusals come to a whole outbox.

## Considered, and not built

- **Sending each signature's x coordinate with it.** Finding it is 38% of the check with AVX2, and confirming it would be 1%. But every link would carry 20% more, or 40% where senders differ, and with IFMA it saves only 0.7 µs.
- **Keeping the open block when the same producer wins an election.** A turn's first block still carries 10 to 25% too little at 250,000 a second, and those transfers are the p99. It would not help when the producer changes.
