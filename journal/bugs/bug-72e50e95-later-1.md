# A third of the weight and one producer could date the chain an hour ahead

**Found by** a model that tested the later fixes, and wrote none of them.

**How it showed.** Two signers of six and the producer were an hour fast. The four right signers signed their date.

**Cause.** The fix of rules-3 had a signer trust the clocks of over 30% of the weight. But anything under 40% may lie.

**Fix.** It takes 40%.

**Test.** `TestLessThanFortyPercentCannotMakeASignerAcceptALaterDate`, in internal/tenure.

**Cost.** If slow signers have over 30% of the weight and others are down, less than 40% may be left to convince them. They then refuse true dates.
