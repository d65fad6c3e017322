# A stall made every hold of a call pay a new pocket's two reserves

- **Found by** a model that tested e266838b and wrote none of the code (tills-7).
- **How it showed:** Ten holds owed 2.20 of fees, and cost 20.20.
- **Cause:** After a pass that decided nothing, each stuck hold was priced as its pocket's first, and signed again within the limit.
- **Fix:** A wallet prices one hold for each pocket as the first, in `claimFirstHold`. The others wait for it. If it is closed, another takes its place.
- **Test:** `TestOnlyOneOfAWalletsHoldsPaysForANewPocket`, and retries.test.ts.
