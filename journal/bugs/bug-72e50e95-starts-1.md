# Approvals outlived another proposal's notice

**Found by** a model that tested rule version 3, and wrote none of it.

**How it showed.** A proposal was given up, and another with the same newcomer gave its notice. The first one's approvals then put it into effect.

**Cause.** A change was approved two epochs ahead, and any notice of its newcomers would do.

**Fix.** A notice and its change carry the same id, and only a notice may bring a new one. An id in the notice alone was not chosen: a change whose newcomers had meanwhile joined would need no notice, and so escape the check.

**Test.** `TestApprovalsAreVoidOnceAnotherProposalsNoticeIsGiven`, `TestATiedChangeFollowsOnlyItsOwnNotice`.

**Cost.** 33 bytes in the settings of rule version 3.
