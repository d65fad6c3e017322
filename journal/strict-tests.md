# Putting back the tests that were made easier

A reader compared the tests of 792f9efc with those of e266838b, and listed each that had become easier. This page has the verdicts, by someone who wrote none of those changes.

## The outside check

| What was made easier | Verdict |
|---|---|
| A read with `allow_stale=true`, no token and no mark could miss 2.5 s | Restored earlier, with [the fix of the product](bugs/bug-e266838b-ledgered-2.md). |
| In a stall under version 4, only what is final had to be served | Restored as `all_the_past`, for blocks too, and after 5 s where it was 15. **It fails,** on [a known issue](../docs/known-issues/cannot-prevent/without-quorum-confirmed-is-refused.md). What is final is still judged apart, by `past_served`. |
| No seed was founded on version 1 or 2 | Restored. Half of the seeds begin on 1, 2 or 3. |
| No seed kept its buckets inside `data` | Restored, for one seed in four. |
| A refusal for funds was excused by any pending transfer with a ref, or by the word "pending" in its own text | The first test was wrong, since a ref has no turn. But the excuse was far too wide. The check now adds up what the record shows that gateway to hold, and the refusal must be true of the balance that is left. |
| Six readers shared the last reading of all blocks | Restored to one. Six remain only for a gateway with no history in a run with `--distance`, which the old check did not have. |
| A move of every member had 60 s in place of 15, and was in no draw | The promise times only a move of 40%, and that round keeps its 15 s. So the first test asked for more than is promised, though a move of all is [a known issue](../docs/known-issues/stops/members-that-all-move.md). One seed in three now ends with the episode. |
| Replicas were spared at the end | Restored: they are killed to the end. **It fails** on starved cores, with 23 credits of 235, and is now [a known issue](../docs/known-issues/stops/replica-that-is-killed-often.md). The wait for a last deposit stays, since 12 s of quiet cannot tell a backlog from an end. |
| On a private network, nothing was checked after a signer was replaced | The old test was wrong there, since such a signer must get no more blocks. Now all the others must recover as before, and `shut_out` demands that the old one stands still. |
| A bulk transfer's fee could be any of three figures | It is exact again: that of all its rows outside a block, and 0 in one, where each row shows its own. |

The check also took in a tester's additions: some thirty checks that go by the promises' own words, clients for refunds, links, bank files and approved payouts, a lying gateway, and a dozen episodes.
Those had loosened three checks. The excuse for funds is replaced as above. `future_tip` and hand-offs for an invalid block were excused for all of a run with `--clocks`, and now are only around a wrong clock.
`wait_whole` fails on a known issue, D8. `--doctor` has not been taught the new checks, and says so.

Each run had three busy cores, and `--bulk 100`. Apart from `credits`, only checks of known issues failed.

| Seed | Founded on | Faults, blocks | Failed |
|---|---|---|---|
| 8 `--sdk` | 4 | 55, 4,885 | `credits`, `wait_whole` |
| 3, with buckets in `data` | 1 | 79, 306 | `stalled_reads`, `all_the_past`, `wait_whole` |
| 10, which ends with moves | 2 | 78, 130 | `wait_whole`. The two moves took 5.1 and 18.4 s. |
| 12 `--private --liar`, with `replace,stall,naps,isolated` | 4 | 30, 96 | `stalled_reads`, `all_the_past`, `wait_whole` |

`--clocks`, `--quick`, `--distance` and `--doctor` were not run again.

## The simulator

| What was made easier | Verdict |
|---|---|
| The bound on recovery grew by two windows less two intervals | The old bound was wrong for a window: a signer that has lost its votes must sit that long out. With a window of one it adds nothing. |
| Sitting out was not checked across a switch | It was also skipped for a signer that came back in an *earlier* epoch than its votes, and that is restored. Past a switch the old heights are a dead branch, which the old check did not know of. |
| After a loss of data, no disk was wiped or restored again | Restored, once the chain is two windows further on. That is rare: 12 wipes in 1,200 seeds, and none broke a promise. |
| The limit on calm follows the slack | The old limit was wrong: it could demand three blocks sooner than the first was due. It is longer in 60 of 300 paced seeds, and in none of 1,600 others. All 1,900 met the old 60 s. |
| The producer sent no false early proposals | Restored, at five distances. Inside a window a false proposal convicts its author, so the test no longer forbids a hand-off there. The test with no false proposals still does. |

## Other tests

| What was made easier | Verdict |
|---|---|
| A hung folder bucket could take 256 MiB | Restored earlier, with [a fix](bugs/bug-e266838b-storage-12.md). |
| Eight machines that pay the same refs may have rows skipped | **Not restored.** A skipped row's fee is a frozen rule, and machines that are killed begin again with different rows left, so the count is a matter of chance. It is [a known issue](../docs/known-issues/lost-data/skipped-rows-cost-fees.md). The test now has fees, and its one run here skipped none. |
| A block was on disk at two votes, and not three | Version 4 casts a pledge on the head. The test now also runs on version 3, with all three votes. It also failed one time in six on busy cores, under either rules: a lone signer can commit the block before its signature leaves, and the test looked only among held blocks. It now reads the block in either place. Three syncs in place of four is an exact figure, and no weaker. |
| The blocks between a signer's last certificate and a confirmed block were not checked on a cluster | Restored. |
| Five tests of the copies of locked blocks went with their package | Three are written again for the log: a copy that is torn at any byte, one that found no room, and one that failed. The other two have successors there. A disk that fills at the write has since been made to wait. |
| A first payment's bytes were held to 10% only on version 1 | Restored on version 4. The 10.4% was a notice that only the network on paper never drops. Without it the growth is 5.8%. |
| TypeScript's tests took a status above `confirmed` | The old tests were wrong: `final` is a true answer to that wait. The exact status is still held where the test makes the blocks. |
| A replacing anchor's rate could rise by up to 1.4, and not just 1 | The old test was wrong, since a signature's length is a matter of chance. The lower bound is as it was, and a second test has exact sizes. |
| A bucket that refuses deletes was bounded in objects | The successor demands more of the data: a restore reaches the last block. It bounds memory in place of the bucket. |
| A cursor with a wrong balance was put right | The successor demands a refusal, since blocks may have been replaced. The check for an omission is kept. |
| A dead bucket left two thirds of the disk free | That is kept word for word where no keeper is awaited. Otherwise it is a fifth, which is the price of [keeping the last copies](bugs/bug-e266838b-coldstart-6.md). |
| A false claim failed only a lab's audit | The successor is stricter: it fails every audit. |
| The approved payout of 50,000 rows gives a receiver equal rows | **It is narrower, and cannot be restored:** unequal rows with no refs now take a block each, so 1,667 blocks. `TestALargeOrderOfUnequalRowsWithNoRefsPaysEachOnce` holds 1,080 of them. |
| A signer could exit on a disk that reports no free space | That test had not changed, but it now demands that the signer goes on. |

## Twins on rule version 4

| Package | Now played under both | Left on old rules |
|---|---|---|
| The gateway | Eight tests, and four new ones in `marks_test.go` stand for the others | The waits of a gateway that reads statuses itself |
| The node | Some fifty, of full disks, switches, old disks and retired keys | A lone gateway as a keeper, switches to strangers, pledges that wait for blocks, and own readings |
| Catching up | 38, of what signers keep and mend | Two of a lone bucket |
| The Go client | The bytes of a first payment | Some forty were tried on version 4. They test nonces and stores, which refs replaced. |

Two twins failed, and both were bugs: [a batch's new payments were refused](bugs/bug-e266838b-batch-beside-an-old-status.md), and [a paused gateway gave an old status](bugs/bug-72e50e95-members-3.md), which had been filed as closed under version 4.

**Still with no twin:** some ninety tests in `test/postgres`, whose network on paper is of version 1, and five of freezes in `internal/cli`. The 21 of plans and of deposits that are set aside were tried once on version 4, and 20 passed. In the other, an order that waits in tables of an old schema is never paid. That is probably the rule that an order from before the switch needs its caller, but it was not traced.

`TestEveryReadIsTrueRefusedOrMarkedInEveryState` asks every read of the API, with three tokens and with `allow_stale` or without, of a gateway in eight states. Each answer must be that of a current gateway, a refusal that may pass, or marked. It found nothing. It does not walk posts, streams or a private network, which have tests of their own.

## Fees and reserves

The pool's tests, the Go client's on paper and `test/once` now have a least fee of 1 and a reserve of 1. Ninety-three tests had to learn that. None showed a wrong answer. Two showed what a fee changes:

- A wallet whose clock is ten minutes wrong, at a gateway with no proof of the present, refuses until it is given a limit on fees.
- A wallet that remembers a fee takes one pause to learn that it must be upgraded.

Two planted bugs outlived their tests, since one needed a balance of 0 and one an equal balance. Those tests were mended.
Most of `test/wallets`, and the tests of the replicas, the commands and TypeScript, still have free networks unless they name prices.

## A second reading

A model that wrote none of the replaced tests has judged them. It found four weaker, and the rest as strict. [Three are among the drills](strict-drills.md#a-second-reading): two were mended, and one was left.
The fourth was the outside check's excuse for a refusal for funds. It counted transfers that had been refused inside a batch, since the batch was answered with 200. It now skips them. No seed has been played since that change.
