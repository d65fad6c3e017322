# A fast clock gave Bo's deposit to Ana

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** The machine's clock was five minutes ahead. A deposit a minute after the address had changed hands was told with the old ref.
- **Cause:** The fix of [connectors-2](bug-72e50e95-connectors-2.md) believed the date that `notify add` gave a change.
- **Fix:** The notifier compares its clock with the newest block's date every second, and `add` and `remove` are refused while they are over 30 s apart. Correcting the date by that difference would let a gateway move a change back in time.
- **Test:** `TestNoChangeIsTakenWhileTheClockDisagreesWithTheChain`.
- **Second fix:** That missed a clock which went wrong while the notifier was stopped. It now leaves its gateways in the folder, and `add` and `remove` ask those themselves. `TestAClockThatGoesWrongWhileTheNotifierIsStoppedGivesNoDepositTheWrongRef` shows it.
- **Cost:** A wrong clock, or a gateway that passes old blocks off as new, holds up changes of the list. Each change takes a request, and up to 5 s in an outage.

## Why the clock cannot go

Say that `add` sees a newest block which is five minutes old by its clock, and no other comes. Either the clock is fast and the chain has just stopped, and every later block is Bo's. Or the clock is right and the gateway holds back five minutes of blocks, which are Ana's.
The same blocks can follow in both cases. Dating a change by height is wrong in the second, and by the clock in the first. Refusing is right in both, but closes `add` in every outage, which was [later-2](bug-72e50e95-later-2.md).
The clock stays, since its owner can keep it right. `TestAClockThatGoesWrongInAnOutageGivesNoDepositTheWrongRef` is expected to fail.
