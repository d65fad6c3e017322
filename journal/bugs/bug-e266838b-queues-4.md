# An unfreeze overtook an earlier rekey, and the stolen key spent

queues-4. Found by a model that tested the fixes to e266838b and wrote none of the code.

**How it showed.** Replicas were given a rekey and then an unfreeze of one account, while the paying account was empty. After a top-up the unfreeze was confirmed first.

**Cause.** `quillway_pending` held orders back for freezes, unfreezes and admissions, and not for rekeys.

**Fix.** It holds them back for rekeys too, payments included, since the old key could spend those. Only a freeze does not wait, since it is what stops that key.

**Still open.** If the rekey is rejected, [the unfreeze is made all the same](../../docs/known-issues/security/unfreeze-after-a-rejected-rekey.md).

**Test.** `TestAllButAFreezeWaitForAnEarlierRekeyOfTheirReceiver`.
