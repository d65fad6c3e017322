# One signature for many payments

**The problem.** A signature is most of what a payment costs a node, so [the ceiling](roofline.md) is about 250,000 a second. Payouts are one sender's, and need only one. But each of their payments must stay like any other: a small receipt that shows no neighbour, a line in a statement, a webhook, and a ref that is paid once. [The protocol](../docs/protocol/bulk.md) has the rules that came of this.

## The decision

| Option | Why not, or why |
|---|---|
| The whole bulk transfer is one leaf, with a tree of its rows | A second kind of receipt, of entry in a history, of event and of line in the archive. Every reader, in three languages and outside this repository, would gain a case or miss deposits. |
| Each row is a whole transfer, with the shared signature and its path to the signed root | Nothing downstream changes, and a receipt shows the sender's signature. But a row is then about 500 bytes, and costs an entry in each outbox and pool and a result in each request. By the measured costs of those, it stops at about 500,000 a second. This was estimated, and not built. |
| **One transfer until it is executed, and then a transfer for each row** | Requests, outboxes, pools, stripes and disks handle one long transfer. Trees, indexes, histories, receipts, events and the archive handle ordinary short ones. Only execution knows both. |

**What an offline receipt proves.** A row's receipt lacks the sender's signature. A payment's receipt has one, but it adds nothing for a payee: signers who would sign a forged payment can sign any state root too. Whoever needs it has the bulk transfer's own receipt.

**A bad row is skipped, stays in the block, and pays its fee.** The other ways were worse:

| | Why not |
|---|---|
| All rows or none, and the wallet sends the rest again | Whoever can make one row bad, as a freezer or a second machine can, stops a payout for as long as they like. |
| A skipped row is absent, and free | One fee would buy 1,024 look-ups and 120 kB of every block. Nor would anything bound the bytes of a page of history, which is now at most one long transfer more than its count of short ones. |
| The producer picks the rows | It could censor one payee unseen, and complaints would have to count rows. |

Eight machines with one file, each in an order of its own, would each have paid every fee. So a wallet sorts rows by their refs, and names a bulk transfer by its rows: equal sets of rows then give one bulk transfer, which the ledger takes once. What is left is [a known issue](../docs/known-issues/lost-data/skipped-rows-cost-fees.md): machines that race with partly equal files pay some fees twice. Replicas on PostgreSQL race by design, so they still sign each payment.

**Each row raises the nonce,** skipped or not, so a wallet's count of receipts still proves its book whole. The claim is judged once, at the bulk transfer. The refs' model was extended first, with four more rules, and fails without any one.

**Nothing signs the claim in a row.** A close that took its claim from a row could be made to use a paid ref again, by anyone who had the wallet cancel made-up bytes. So a wallet believes a claim only in a transfer that it can verify.

## Measured

**The target of a million a second was not reached.** These are single runs on 32 cores at 226c411e, with counters added to the builder. Each has 4 signers, 2 producers, 50 ms blocks, 2 million accounts, 1,000 rows to a signature, and disks in memory.

| Refs | Gateways | Offered | For | Confirmed a second | p99 | Cores used | Audit |
|---|---|---|---|---|---|---|---|
| For each row | 2 | 400,000 | 25 s | 400,000 | 0.40 s | 22 | Clean |
| For each row | 1 | 500,000 | 12 s | 500,000 | 0.29 s | 20 | None |
| For each transfer | 1 | 700,000 | 12 s | 700,000 | 0.29 s | 22 | None |
| For each transfer, with takes four times as large | 1 | 800,000 | 12 s | 685,000 | 2.7 s | 22 | None |

Earlier, at 48480539 and on a busy host, 700,000 with a ref for each row gave 419,000, four hand-offs and a p99 of 24 s. No run was long enough to show that the archive and the snapshots keep up.

| A row costs, in µs | Signer | Producer | Gateway |
|---|---|---|---|
| At first (0cd15c8f), overloaded, with a ref | 7.8 | 7.2 | 24 |
| Now, with a ref | 4.0 | 4.1 | 14 |
| Now, with none | 3.3 | 3.4 | 11 |

The fall came from keeping rows off the disk, where page faults had been 30% of a signer's time, from making a streamed block's rows once, and from other work on the archive. These were not measured apart.

**What is in the way.** With one gateway, a row costs the seven nodes 31 µs in all, so 32 cores could carry a million only if they were all busy and no row had a ref. A second gateway, which archives too, makes that 42 µs. SHA-256 is the largest part everywhere: a row's mark, id, leaf and node, and the leaf of its receiver's account. The gateway adds compression, its indexes and its event streams. On machines of their own, no node would need over 14 cores.

The builder's one goroutine comes first, though. At 700,000 a second it is busy for 75% of the time: 55% in taking and applying rows, and 12% in sealing. It costs 1.1 µs a row, or 1.4 µs with refs, which allows 930,000 or 720,000. Larger takes saved 5% of that, and the signers' window then held most of them back, so they were not kept.

**A payout of a million rows took 18 s, against a target of 10 s.** The audit counted them all, in 1,201 bulk transfers. It took 34 s as the first thing that the machine ran, and in that run the first rows were confirmed after 23 s and the last 6 s later. So the wallet's work before it sends is the limit, and not the chain. Running the file again takes 18 to 20 s.

| On 4 shared cores, for each row | Serial time of `send --csv` |
|---|---|
| At first | 45 µs |
| With addresses read on every core, no comparison with an empty past, and lines written without reflection | 15 µs |

Later the book's writing was moved beside the sending, and the wallet stopped reading its own rows back meanwhile. In a profile those had been 10 s of 34. What is left is that each row is an order in several maps, and a line in each of two files. In a currency with a freezer, each receiver also needs a proof.

**A plain payment** executes in 386 ns against 424 ns just before, as the best of six runs of `BenchmarkExecution` on a busy machine. So no change shows.

## Bugs on the way

- A statement took `fee - min_fee` of every transfer as the producer's, and a bulk transfer's own fee is 0. The books then did not add up, so the statement failed and gave no wrong figure.
- An order file could hold a bulk transfer, which a co-signer was shown as a payment of 0 to oneself. Such files are refused.

Neither was in a release.

## What the tests do not reach

Every drill that runs in simulated time was played once with bulk transfers as its load, and none broke a promise. Six could not be set up or had no batches, and the liars in three others (`equivocation`, `bad-block`, `lying-signers`) cannot rewrite a chunk that has a bulk transfer. Four drills stay in the tests. Wrong rows and wrong outcomes are tested on the ledger alone.
