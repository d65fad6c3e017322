# `submit` let a keeper go while the one that stayed knew that it lacked blocks

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** One keeper had `archive_damaged`. `submit` removed the other unforced, and 17 of 71 final payments were then nowhere.
- **Cause:** A keeper's answer counted only the holes in its catalog. Damage under a merged index is not there.
- **Fix:** Its answer to `submit` ends at the first damaged segment that is not given up, and covers nothing until it has checked its bucket since its start. Its answer to signers is unchanged: they drop nothing on that figure, and a lower one would have them fetch all of history.
- **Test:** `TestABucketIsWholeOnlyAsFarAsItHasBeenLookedAtAndFoundSound` and `TestAKeeperThatIsAskedAboutItsBucketOwnsUpToDamage`.
- **Cost:** Dropping a keeper waits until one with a copied bucket has audited it. `submit` meanwhile says that it lacks block 1.
