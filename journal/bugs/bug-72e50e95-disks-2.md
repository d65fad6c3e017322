# A proposal on an earlier notice let a keeper go unchecked

- **Found by** a model that tested the fixes of the operators' tools, and wrote none of them.
- **How it showed:** A corrected proposal took effect, though its new keeper had been lost while the notice became final.
- **Cause:** The fix of [runbooks-5](bug-72e50e95-runbooks-5.md) held back only proposals with a notice of their own.
- **Fix:** It holds back any that awaits a notice.
- **Test:** `TestAChangeThatLetsAKeeperGoIsNotOfferedUntilItIsCheckedAfterItsNotice`.
- **Cost:** None.
