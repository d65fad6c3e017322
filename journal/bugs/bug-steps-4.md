# Beside a replica of e266838b, the unfreeze behind a rejected rekey was confirmed

steps-4. Found by a model that tested the fix and wrote none of it.

**How it showed.** In a rolling upgrade, with one old and one new payer, about one round in seven. The old key then spent.

**Cause.** A barred order is a pending row with a reason. `quillway_pending` gave such rows to old payers, which read no reasons, and their unfreeze raced the new payer's close.

**Fix.** The queue gives a barred row only to a payer that asks for held-back rows too, as this release's do. The rule is in SQL, so it serves both languages.

**Cost.** While only replicas of e266838b pay, a barred order stays pending. So it no longer holds later orders back, or a freeze would wait as long.

**Test.** `TestARejectedRekeyBarsAnUnfreezeButNoFreezeAndNothingAfterTheNextRekey`.
