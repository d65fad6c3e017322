# Open below rule version 4: with the base role's clock behind, a receipt that was buried after its signers retired still verified

- **Found by** a model that tested the signers and their clocks, and wrote none of them.
- **How it showed:** Only that clock was set back, by an hour, and the signers changed 10 s later. Base blocks' dates all but stood still, so `verify` took an anchor for older than the change. No alarm came.
- **Cause:** [The fixes of chain-5](bug-72e50e95-chain-5.md) went by the signers' clocks, and then by how far the base dates were behind already. Dates that stand still fall further behind after the change.
- **Fix:** Only a change that comes over six base intervals after the clock was set back is held up. A stricter rule was built: while the simulator's tip is dated under half an interval after its parent, a lag of 5 s holds the change. The script then held, but the rule came too late for anybody to try to break it, and is left out.
- **Test:** `make open-bugs BUG=signers-2`.

**Even with that rule,** the clock may be set back after the change, or too shortly before it to show. Signers that have retired cannot take that back, so only the new lists of signers that chain-5 needs would close it.

**Closed under rule version 4.** [Trust in retired keys now goes by base heights](../signed-status.md). The script holds there.
