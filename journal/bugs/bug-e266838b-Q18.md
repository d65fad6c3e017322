# The simulator's blocks took any backlog

Q18. Found by a model that read the journal of e266838b and wrote none of the code.

**How it showed.** [An earlier trial](../breaking-the-hand-offs.md#a-search-in-which-blocks-fill-up) had limited blocks with a line that was never committed, and saw waits grow. No test could show that.

**Fix.** An attack has a `headroom`: how many times the load honest blocks can carry. Two searches, of 256 and 640 plays, had quick blocks, two standing producers, and one of those hostile with 30% of the weight and a gateway. The best attack is `testdata/full-blocks.json`.

| Headroom | Longest wait in 30 s | In 90 s, and in 150 s |
|---|---|---|
| No limit | 3.1 s | 3.1 s |
| 4 | 8.6 s | 8.6 s |
| 3 | 13.2 s | 13.2 s |
| 2 | 18.5 s | 34.1 s |

This attack's waits stopped growing before 90 s. The earlier trial's did not, so a longer search may find worse.

**What stays open.** The waits themselves. We did not change the rules for them. `TestAHostileProducerOfTwoCannotKeepABacklogGrowing` is expected to fail, and `TestItTakesBothFullBlocksAndLiarsToKeepABacklogGrowing` is its control.
