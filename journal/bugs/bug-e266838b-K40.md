# A stop that met an election made three turns in a row

- **Found by** the drill of stops amid elections, and listed as K40.
- **How it showed:** gaps of 434 to 782 ms between blocks, and waits of up to 1,055 ms, in 5 of 24 runs in simulated time.
- **Cause:** Signers asked for both the election and the hand-off. The resignation counted as a cause, so other producers opened the election at once. That emptied their record of the old turn's proposals, and the successor took the last block for pledged. It built below that block, was refused, and resigned.
- **Fix:** An election is held back while a producer hands on, and that producer ignores it. One that is already handing an election over does not resign. A producer's word on its last block ends with its turn. In 12 runs afterwards, the longest gap was 211 ms.
- **Tests:** `TestAStopThatMeetsAnElectionMakesOneNewTurn` and `TestAResignationDoesNotMakeAProducerOpenAnElectionEarly`.
