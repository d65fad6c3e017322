# After one accept, a restored store paid old refs again

A model that tested e266838b and wrote none of the code found it, as upgrades-2.

**How it showed.** A backup from before the switch was unpacked beside a reconciled book, and a later invoice was paid again.

**Cause.** That of wallets-15: one number outlived the store that it rested on.

**Fix.** The store is asked again at each opening, for all nonces but the accepted and the published.

**Test.** TestNoPastHasADecidedRefPaidAgain and TestABookOfTheLastReleaseVouchesOnlyForWhatWasPublished.
