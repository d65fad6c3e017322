# A freeze was called confirmed by an old one, and the account was not frozen

- **Found by** a model that tested [the turns of freezes](../freezes-take-turns.md), and wrote none of the code (verdicts-1). No release had it.
- **How it showed:** A wallet's gateway was cut off while another machine froze an account and released it. The wallet's own freeze then got the old freeze's block as its outcome.
- **Cause:** A turn above the wallet's proof passed for one taken during the call, though nobody vouched for that proof.
- **Fix:** If the proof is not vouched for, a turn whose block is dated before the call decides nothing, and the order takes the next. Passing every taken turn was weighed, but a freeze would then outlive a cancel from another machine.
- **Test:** `TestNoTurnFromBeforeItsCallDecidesAFreezeBehindAGatewayThatIsCutOff`. TypeScript was checked on real processes only.
