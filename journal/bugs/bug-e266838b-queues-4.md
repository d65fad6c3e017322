# An unfreeze overtook an earlier rekey, and the stolen key spent

queues-4. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** Replicas were given a rekey and then an unfreeze of one account, while the paying account was empty. After a top-up the unfreeze was confirmed first.

**Cause.** `quillway_pending` held orders back for freezes, unfreezes and admissions, and not for rekeys.

**Fix.** It holds them back for rekeys too, payments included, since the old key could spend those. Only a freeze does not wait, since it is what stops that key.

**A rekey that is rejected.** At first the unfreeze was then made all the same. Now the transaction that writes the rejection down gives each order that waited for it a reason, and a payer closes any pending order that has one. An order that is placed after the rejection goes ahead, since its caller could know. To reject the first unfreeze after any rejected rekey would need no mark, but would surprise one that came months later, and let the second of two through.

**Tests.** `TestAllButAFreezeWaitForAnEarlierRekeyOfTheirReceiver`, `TestTheOrdersThatWaitForARejectedRekeyAreRejectedToo` and `TestARejectedRekeyBarsAnUnfreezeButNoFreezeAndNothingAfterTheNextRekey`.
