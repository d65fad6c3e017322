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

Eight machines with one file, each in an order of its own, would each have paid every fee. So a wallet sorts rows by their refs, and names a bulk transfer by its rows: equal sets of rows then give one bulk transfer, which the ledger takes once. What is left is [a known issue](../docs/known-issues/other/skipped-rows-cost-fees.md): machines that race with partly equal files pay some fees twice. Replicas on PostgreSQL race by design, so they still sign each payment.

**Each row raises the nonce,** skipped or not, so a wallet's count of receipts still proves its book whole. The claim is judged once, at the bulk transfer. The refs' model was extended first, with four more rules, and fails without any one.

**Nothing signs the claim in a row.** A close that took its claim from a row could be made to use a paid ref again, by anyone who had the wallet cancel made-up bytes. So a wallet believes a claim only in a transfer that it can verify.

## Bugs on the way

- A statement took `fee - min_fee` of every transfer as the producer's, and a bulk transfer's own fee is 0. The books then did not add up, so the statement failed and gave no wrong figure.
- An order file could hold a bulk transfer, which a co-signer was shown as a payment of 0 to oneself. Such files are refused.

Neither was in a release.

## What the tests do not reach

Every drill that runs in simulated time was played once with bulk transfers as its load, and none broke a promise. Six could not be set up or had no batches, and the liars in three others (`equivocation`, `bad-block`, `lying-signers`) cannot rewrite a chunk that has a bulk transfer. Four drills stay in the tests. Wrong rows and wrong outcomes are tested on the ledger alone.
