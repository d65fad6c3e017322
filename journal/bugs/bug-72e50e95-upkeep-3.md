# A healthy network paged after the base role's clock was ahead

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** `quillway_base_tip_age_seconds` was negative, so `QuillwayAnchorsLagging` paged, and `QuillwayBaseStalled` could not.

**Cause.** The age came from the header's date alone.

**Fix.** For the metric and the doctor, a tip is at least as old as the node has known it.

**Test.** `TestATipThatIsDatedAheadIsAsOldAsTheNodeHasKnownIt`.

**Cost.** None.
