# A book that e266838b had reconciled stopped after the upgrade

A model that tested the fix of wallets-15 and wrote none of the code found it, as verdicts-3.

**How it showed.** Every named ref stopped until a person accepted again.

**Cause.** An old accept left only `Settled`, which no longer decides anything.

**Fix, in part.** On a first network that always had refs the old word stands, since no old store can have been part of it. On a switched or refounded network the wallet still asks once. To believe it whenever no old store is at hand would bring wallets-15 back: a lost store looks just like none, and a genesis does not say whether the earlier network always had refs.

**Test.** TestAHoleThatTheLastReleaseAcceptedKeepsAJournalsRefInDoubt and TestABookOfTheLastReleaseVouchesOnlyForWhatWasPublished.
