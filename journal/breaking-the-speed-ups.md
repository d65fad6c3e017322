# Breaking the speed-ups

A tester who wrote none of them read the newest changes, and four [earlier fixes](breaking-the-fixes.md), and looked for a loss or a wrong answer. Each trial ran once, on one machine.

## Found

| Fault | How it showed | Now |
|---|---|---|
| **An order was told as `rejected`, or a transfer as saved, though the standby lacked it.** If a commit's wait for the standby is cancelled, PostgreSQL warns and reports success. An operator can do that, and so can a pgx pool that cancels late calls. | In both languages. With a real standby, the read gave `rejected` and the promoted standby had `pending`. | That warning is a failure: see below. |
| **`notify add` took a list that was cut just after its first address,** which takes that account's ref and url away. | Two of the 186 cuts of a file | A list with any separator needs its last line end. One with no header that ends exactly there looks like a bare address, and is still taken. |
| **A signer that joins may give a second head start,** as one that restarts does. Producers need send it no proposal before it votes, so its count has not begun. | By reading only | It is in the same known issue. |

TypeScript listens for the warning. pgx gives it only to the pool's owner, so Go had a choice.

| Option | Verdict |
|---|---|
| Fail a call that has run out of time, and forbid the rest in the guide | Built first. It left the operator's cancel. |
| A second pool, with our own handler | Weighed. It doubles the connections, and an account would need closing. |
| An explicit `COMMIT`, whose reply we read | Weighed. A replica that froze before it would keep its locks. |
| **One more write, whose reply we read** | Built, after a save, a claim or the read of a rejection. It took 1.6 ms with a standby on the same machine, and writes nothing without one. At 5,000 orders a second with none, the p99 was 2.4 s against 2.7 s before, in one noisy run each. |

## Tried, with nothing found

| Change | Trial |
|---|---|
| Proofs that leave out what is held | 50,000 reads by both clients, eight at a time, of accounts in leaves that were filling. They went to two gateways, or through a proxy that told 3,400 lies: flipped bits, old replies, cuts, and parts left out unasked. Half met a change of weights and of the interval, a killed gateway and a silent producer. |
| Short receipts | 1,800 payments by both clients through such a proxy, with 700 lies and a change of weights |
| Arithmetic on doubles | 20 million products of extreme limbs against `math/big`, and 2 million signatures against the library |
| Carrying over, and quick blocks' early checks | 1,378 runs of `FuzzNoRunOfTurnsPassesAForgeryOffAsChecked`, which does catch a carry that trusts all it holds. The drill `bad-block`, without IFMA. |
| Shared charges | 600 seeds of 500 batches, from several gateways into small pools, with carried transfers, rewinds and blocks. The counts stayed true, and nothing that could execute was left out. |
| The page cache, and the audit's files | A build that drops every record from the cache and spills after every block, with pages of two records. The drills `power-loss` and `bad-block` passed. So did the tests of the audit and the store, but for the two that test those thresholds. |
| A rejection that waits for the standby | The read still waited under `statement_timeout`, and straight after 15 crashes of the primary. |
| `notify`'s first start | A deposit came 65 s before it, and seven starts were killed. Each deposit got its webhook. |
| A restored wallet in an outage | 24 empty stores, half in each language, and the command with an old one, at a gateway that was cut off while the rent was paid elsewhere. None paid twice. |

**A wrong guess.** The first try of the last row paid twice. It had given the wallets no store, which turns the check off.

**Not tried.** The bucket's pace and the holds' margin were only read. No forged stream was carried over on real processes, and no retired keys forged what a reader holds. A devnet's power loss does not reach the kernel's cache.
