# With slow producers, stopping a right signer made dates old

**Found by** a model that tested the fixes of statuses and dates, and wrote none of them. The fix of [chain-4](bug-72e50e95-chain-4.md) caused it.

**How it showed.** The producers and one signer of four were an hour slow. When another signer stopped, dates stood still and wallets refused them.

**Cause.** The producer dropped the stopped signer's reading, and took it to agree with its own slow clock.

**Fix.** Toward the 60%, a signer that has gone has still reached what it reported. 40% within reach must have reached the date too.
We did not count the absent as having reached every date: a fast half could then lead a right producer ahead.

**Test.** `TestASlowProducerKeepsRightDatesWhenARightSignerGoes`, in internal/tenure.

**Cost.** A signer that stops while it is fast counts toward the 60% too. A producer cannot tell the two cases apart.

**What is left.** A slow producer that starts after the signer stopped has no reading of it, and gives old dates. It sees what a right producer sees beside a fast half.
A tip that is dated ahead of its clock does not tell them apart either: after dates had once been 10 s ahead, a fast half could lead it ahead by any amount, for good. `TestASlowProducerThatStartsWhileARightSignerIsDownGivesRightDates` is expected to fail.

**Wallets no longer refuse those dates,** since they ask for [a proof of the present](../proof-of-the-present.md). The dates are still old.

**A second attempt mended the usual case,** in which dates were right until that producer came. It now takes a signer that is down, and of which it has no reading, to have reached the signed dates. What we had feared was to take the tip as leave to follow the faster half. Here the tip is a bound: dates that were once 10 s ahead stay 10 s ahead at most, and only while 40% within reach says so. `TestAProducerTakesASignerThatIsDownToHaveReachedTheSignedDatesAndNoMore` shows both. Dates still lose the length of any outage.

If the last date is old too, no fix is possible. Shift every clock by an hour, and the scene is a right producer beside a fast half, message for message. The base chain's dates cannot decide it, since Bitcoin's may be two hours off. The same holds while under 40% runs with right clocks.
