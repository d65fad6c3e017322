# A hole that was filled by copying stayed in the files for SQL

**How it showed.** An operator filled a hole as the guide said, by copying folders under `segments/`. Every look-up was then right, but `transfers/` had no file for those blocks, so daily totals were too low, with no sign.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** Only sealing wrote those files, and the repairer does not seal a segment that it finds whole.

**Fix.** The repairer now writes them for a segment that was partial or damaged, and turns up whole.

**Test.** `TestAHoleThatIsFilledByCopyingSegmentsIsFilledForSQLToo`.

## Copied while the gateway was stopped

**Found by** the same tester, reading the code.

A gateway that started on copied segments took them for its own, and never wrote their files. Before it merges any index, a gateway now looks for the last file of each unmerged segment that it has not just written itself, and writes the segment's files if that one is missing.

**Test.** `TestSegmentsThatAreCopiedWhileTheGatewayIsStoppedGetTheirFilesForSQL`.

**Cost.** Two more reads of the bucket for each segment that another gateway wrote, and for each unmerged one at a start. After a large copy, merging waits for the files, so look-ups are slow for longer. Segments that come with a merged index are not looked at.
