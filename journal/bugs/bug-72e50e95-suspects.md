# The doctor and the API called a producer a suspect for an outage of signers

**Found by** a model that read an earlier fix for what it left open.

**How it showed.** Three turns that were lost for want of a quorum made the doctor advise removing their producer.

**Cause.** [The explorer's fix](bug-72e50e95-explorer-5.md) left the totals alone, and only gateways noted outages.

**Fix.** Such turns count against no producer and no gateway. A signer or producer notes an outage from when it has links to no quorum, until the next block or hand-off.

**Test.** `TestAnOutageOfSignersMakesNobodyASuspect`, `TestASignerChargesNoProducerWithAnOutageOfOtherSigners`.

**Cost.** A producer that does fail then is excused. Only a gateway notices signers that keep their links and cannot vote.

**A second look,** by a model that tried to break this fix. Signers that were themselves paused saw no outage. A node now counts its own pause as one. Test: `TestANodeThatWasPausedChargesNobodyWithTheNextHandOff`.
