# A fast clock gave Bo's deposit to Ana

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** The machine's clock was five minutes ahead. A deposit a minute after the address had changed hands was told with the old ref.
- **Cause:** The fix of [connectors-2](bug-72e50e95-connectors-2.md) believed the date that `notify add` gave a change.
- **First fixes:** The notifier, and later `add` and `remove` too, refused changes once new blocks showed the clock to be wrong. That passed a wrong clock in an outage, or beside a gateway that lied to match it.
- **Fix:** A removal or a new holder needs a proven block that is within 30 s of the clock, and no proven block from further ahead. Correcting the date instead would let a gateway move a change back in time. The notifier no longer watches the clock.
- **Test:** `TestAnAddressChangesHandsOnlyIfTheNewestProvenBlockAgreesWithTheClock`.
- **Cost:** In an outage no address is removed or changes hands. Each change takes two requests to each gateway, a second more while one is silent, and 5 s in an outage.

## Why the clock cannot go

Say that `add` sees a newest block which is five minutes old by its clock, and no other comes. Either the clock is fast and the chain has just stopped, and every later block is Bo's. Or the clock is right and the gateway holds back five minutes of blocks, which are Ana's.
The same blocks can follow in both cases. Dating a change by height is wrong in the second, and by the clock in the first. Refusing is right in both, and now [holds up only the changes that need a date](bug-72e50e95-later-2.md).

## Before the first run

A folder names no gateway until a notifier has run on it, and `add` used to believe the clock until then. It now asks the network that any wallet command would use. If there is none, it refuses a removal or a new holder, and says to start the notifier first. `TestAWrongClockBeforeTheFirstRunGivesNoDepositTheWrongRef` and `TestNotifyChangesAHolderBeforeItsFirstRunOnlyIfANetworkChecksTheClock` show that.

## What is left

A liar can match a slow clock with an old block. Only another gateway can show a newer one, and it gets a second. A longer wait would only move that limit, and to need every gateway would let a dead one stop all changes of holders. `TestALiarThatMatchesASlowClockHasNoAddressChangeHands` is expected to fail.

**Closed** by [a proof of the present](../proof-of-the-present.md), which dates the change by height. That page names the tests that replaced those above.
