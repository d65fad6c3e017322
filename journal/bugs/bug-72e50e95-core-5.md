# At a gateway with no history, a wait by id gave up at once

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** A wait of 60 s ended after 1 s with `unavailable`. The payment was sent 10 s later.

**Cause.** A wait that cannot search old blocks gives up after a few new ones, so that its client tries a gateway whose bucket works. With no history, or a hole that is given up, that held for every wait.

**Fix.** If the old blocks are gone for good, the wait lasts until its timeout. Only then does it say that they could not be searched.

**Test.** `TestAGatewayWithNoHistoryProvesFinalWhatWasPaidWhileItWasAway`.

**Cost.** A wait for a transfer that is in a lost hole hears of the hole only at its timeout.
