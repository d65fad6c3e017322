# A batch's bundle did not prove the status that came with it

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** A batch was sent again with `wait=confirmed&proof=true` after its block was final. Every result said `final`, and the bundle had no anchor.

**Cause.** Anchors were added by the status that was waited for. Also, each result, the bundle and a short receipt read the gateway's state anew, so a base block could come between them.

**Fix.** A block in an attached bundle always has its anchor, if there is one, as a single receipt does. The results and their proof come from one state.

**Test.** `TestABatchsBundleProvesTheStatusOfEachResult`.

**Cost.** An anchor's bytes for each anchored block of a batch that is sent again. A new payment has none.
