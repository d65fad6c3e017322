# A new ref or url was given to deposits that were made before it

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** Ana paid 250 while the notifier was down, and her address then went to Bo. The webhook had Bo's ref, and went to his url.
- **Cause:** That of [connectors-1](bug-72e50e95-connectors-1.md).
- **Fix:** A block takes the ref of its own date. A webhook goes to the last url that was listed with its ref, so a mended url still gets what waits.
- **Test:** `TestAnAddressThatChangesHandsGivesEachHolderItsOwnDepositsEvenInAReplay` and `TestAMendedURLGetsWhatWaits`.
- **Cost:** A replay no longer gives old deposits a mended ref. The line between two holders is only as exact as the machine's clock and the chain's agree.
