# A hole that was filled by copying stayed in the files for SQL

**How it showed.** An operator filled a hole as the guide said, by copying folders under `segments/`. Every look-up was then right, but `transfers/` had no file for those blocks, so daily totals were too low, with no sign.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** Only sealing wrote those files, and the repairer does not seal a segment that it finds whole.

**Fix.** The repairer now writes them for a segment that was partial or damaged, and turns up whole. A gateway that starts on copied segments cannot tell them from its own, so the guide now has `transfers/` copied too.

**Test.** `TestAHoleThatIsFilledByCopyingSegmentsIsFilledForSQLToo`.
