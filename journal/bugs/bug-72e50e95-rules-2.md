# Old disks replaced a block that a new signer and a new gateway remembered

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** A change added a signer and listed a gateway, which confirmed a payment. Before any anchor, the founders went back to images from before the change. They confirmed another payment at the same nonce.

**Cause.** A cold start waited only for the members that its own, old, tip named.

**Fix.** Rule version 3: a member joins only after a notice that is final, and a cold start waits for those whom a notice names. See [the design](../starting-on-old-disks.md), which has the costs.

**Tests.** `TestOldDisksWaitForAMemberThatJoinedAfterTheyWereCopied` takes the images before the notice, after it, and just before the switch. `TestANewcomerJoinsOnlyOnceItsNoticeIsFinalAndPaymentsGoOnMeanwhile` holds the rule. Both are in internal/node.

`TestUnderRuleVersionTwoOldDisksWaitForANewMemberToo` shows what is left, and is expected to fail.
