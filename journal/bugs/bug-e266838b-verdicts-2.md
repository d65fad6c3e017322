# After publishing on a refounded network, a payout's row was paid twice

A model that tested the fix of wallets-3 and wrote none of the code found it, as verdicts-2.

**How it showed.** A machine with no record ran a paid payout with a new row on top. The new row took the published number, and the old row was paid under the next.

**Cause.** A published close shows no terms there, and the payout's checks took it for a number like any other.

**Fix.** A receiver with such a number gets no new one on that machine. Any other such payment is put to a person, as one that a new row may repeat. A hash of the terms in the close would end both questions, but e266838b would read that longer memo as a rejection.

**Test.** TestNoRowIsPaidAgainBesideAPublishedOneWhoseTermsAreUnseen.
