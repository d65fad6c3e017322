# A node that had heard of no block kept asking a proven liar for one

- **Who found it:** the project's CI, which refused a6a32654 for it.
- **How it showed:** `TestAnEmptyNodeCatchesUpHoweverLongTheTurnHasLasted/from_246,_some_lie` ended at its snapshot, five blocks short. In a loop, without the race detector, 5 of 700 such subtests failed.
- **Cause:** the product's. A node to which no block is announced asks one peer for the next, once in a block interval and a second. It drew that peer evenly from all, those too that it had just caught lying, which every other question passes over. A log of one failure shows four probes in a row at the same liar, which with four peers happens one time in 256.
- **Fix:** a probe is drawn from the same candidates as any question, and goes to a proven liar only if there is nobody else. So each liar wastes at most one probe in ten minutes. Drawing by weight was not chosen: every idle node of a stalled network would then ask the heaviest signers, and none would ask a stranger.
- **Test:** `TestAProvenLiarIsNotProbedAgain`, and a planted bug. The test that failed is unchanged, and those subtests then passed 1,060 times in 1,060.
