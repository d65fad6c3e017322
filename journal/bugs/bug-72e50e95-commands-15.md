# A statement of a period that had not begun had a false opening balance

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** Two complete statements of one period opened with different balances.
- **Cause:** Nothing checked that the chain had reached the period.
- **Fix:** In Go and TypeScript such a statement is not complete. The command refuses it, since its CSV has no place for a doubt.
- **Test:** `TestAStatementOfAPeriodThatHasNotBegunIsNotComplete`, `statement.test.ts`, and `earlyStatement` in `TestAFirmsCommands`.
- **Cost:** A statement must wait for its period's first block. The command does that in the period's first 10 s.
