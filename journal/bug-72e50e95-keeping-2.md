# A fast clock gave Bo's deposit to Ana

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** The machine's clock was five minutes ahead. A deposit a minute after the address had changed hands was told with the old ref.
- **Cause:** The fix of [connectors-2](bug-72e50e95-connectors-2.md) believed the date that `notify add` gave a change.
- **Fix:** The notifier compares its clock with the newest block's date every second, and `add` and `remove` are refused while they are over 30 s apart. Correcting the date by that difference would let a gateway move a change back in time.
- **Test:** `TestNoChangeIsTakenWhileTheClockDisagreesWithTheChain`.
- **Cost:** A wrong clock, or a gateway that passes old blocks off as new, holds up changes of the list. A clock that goes wrong while the notifier is stopped is noticed only at its next start, too late for the changes made meanwhile. To close that, `add` would need a gateway. `TestAClockThatGoesWrongWhileTheNotifierIsStoppedGivesNoDepositTheWrongRef` is expected to fail.
