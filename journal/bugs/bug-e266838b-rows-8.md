# A large payout with unequal rows and no refs could not be drafted for co-signers

rows-8. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** `send --csv --order` refused 1,200 rows for 30 receivers, which e266838b drafts.

**Cause.** [Numbering in turn](../numbering-in-turn.md) took it that a row's number must not be *signed* before the one below it is paid. Only an order's first part could then hold such rows. But it is enough that the number is not *sent*.

**Fix.** The rows that do not fit in the first part go in steps, each with at most one row for a receiver. `SubmitPayout` sends a step once those before it are confirmed, and not at all if they skipped a row for one of its receivers. The longest lines fill the first part. The refusal is deleted. Rows that open their receivers use the same steps when the first part cannot hold them all.

| Considered | Why not |
|---|---|
| Steps for every payout whose parts share a receiver | A file with a `ref` column would be slower than it was. |
| A field in the order's file that marks the steps | Nobody signs it, and earlier releases refuse or drop it. The mark is in the part's ref. |
| Several of a receiver's rows in one later step | Another machine can take the first number just before. The rest are then paid under numbers that it gives to other rows. |

**Cost.** A block for each step: the script's file takes 13. One receiver with over 5,000 such rows outlasts the window of refs, and its rest is drafted again. An earlier release that submits the order sends all steps at once, as it does with its own drafts.

**Tests.** `TestRowsInTurnAreSentOnlyAfterTheOnesBeforeThemWerePaid`, `TestALargeOrderOfUnequalRowsWithNoRefsPaysEachOnce`, and TypeScript's `payout.test.ts`.
