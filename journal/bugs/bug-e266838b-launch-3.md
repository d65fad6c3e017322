# One unopened address kept a whole list from being frozen

launch-3, found by a model that tested e266838b and wrote none of the code.

**How it showed.** The dry run passed the list. The real run froze nobody, and a suspect spent.

**Cause.** A wallet refuses a whole call for one unopened receiver, and the dry run read no account.

**Fix.** `splitUnopened` sets such rows aside for both. The rest are carried out, the lines are named, and the status is 3. With openers a list now reads each account twice. A row that cannot be read within 6 s stays in the list, so an outage holds no freeze up for longer.

**Test.** `TestWithOpenersAnUnopenedAccountCostsOnlyItsOwnRowOrHold`.
