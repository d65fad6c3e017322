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
| A move of every member had 60 s in place of 15, and was in no draw | The promise times only a move of 40%, and that round keeps its 15 s. So the first test asked for more than is promised. One seed in three now ends with the episode. |
| Replicas were spared at the end | Restored: they are killed to the end. **It fails** on starved cores, with 23 credits of 235, and is now [a known issue](../docs/known-issues/stops/replica-that-is-killed-often.md). The wait for a last deposit stays, since 12 s of quiet cannot tell a backlog from an end. |
| On a private network, nothing was checked after a signer was replaced | The old test was wrong there, since such a signer must get no more blocks. Now all the others must recover as before, and `shut_out` demands that the old one stands still. |
| A bulk transfer's fee could be any of three figures | It is exact again: that of all its rows outside a block, and 0 in one, where each row shows its own. |

The check also took in a tester's additions: some thirty checks that go by the promises' own words, clients for refunds, links, bank files and approved payouts, a lying gateway, and a dozen episodes.
Those had loosened three checks. The excuse for funds is replaced as above. `future_tip` and hand-offs for an invalid block were excused for all of a run with `--clocks`, and now are only around a wrong clock.
`wait_whole` fails on a known issue, D8. `--doctor` has not been taught the new checks, and says so.
