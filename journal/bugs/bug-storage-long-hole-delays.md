# A long hole held up every start, and every other repair

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** With a hole of 100 segments, a gateway that started read their manifests one after another, at three requests each, before its archive answered.
By calculation that is half an hour on S3 for a hole of a month. And a repair whose first try had failed then waited until every segment of the hole had been tried again.

**Cause.** Partial segments are never merged, and each was found only after the one before. The repairer took whichever item had waited longest.

**Fix.** After a partial segment, a gateway reads the next manifests side by side. The repairer turns to holes that it has tried already only when nothing else is due.

**Test.** `TestALongHoleHoldsUpNeitherAStartNorAnotherRepair`.

**Cost.** A start makes some needless reads at the end of each hole. Its time still grows with the length of the hole.
