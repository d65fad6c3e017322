# A long backlog was never credited at a gateway with no history

- **Found by** a model that tested long runs, and wrote none of the code.
- **How it showed:** With 75,000 deposits waiting, `Incoming` gave none, and said that old blocks were lost.
- **Cause:** For each part of a backlog too long to hold, the client looked for fees earned as a producer. That needs old tenures, which such a gateway lacks.
- **Fix:** Both clients first add the backlog up without earnings, and look for those only if the sum falls short.
- **Test:** `TestALongBacklogNeedsTenuresOnlyIfItsAccountEarnedFees`, and the long backlog in omissions.test.ts.
- **Cost:** A producer's or an issuer's long backlog is read once more. A producer's old earnings still need a gateway with history.
