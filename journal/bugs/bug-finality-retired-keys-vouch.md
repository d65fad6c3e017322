# Retired keys could vouch that a gateway was current

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A gateway that had long lost both new blocks and the base chain stayed current for as long as over 30% of the signers that it knew
said that they had signed nothing later. If they had been replaced meanwhile, their node keys could make it answer from its old state, as with
`not_found` for a confirmed payment.

**The cause.** The rule for vouching and the rule for signers who may have retired were written apart. Only commits and reports of rivals asked the second.

**The fix.** Vouchers count only while `Tracker.InOffice` holds: the node is in touch, every final anchor has been judged, and none has replaced the tip's signers.

**The test.** `TestSignersWhoMayHaveRetiredCannotVouchForAGateway` and `TestSignersAreNotInOfficeOnceTheBaseChainShowsOrMayShowThatTheyRetired`.

**What it cost.** In a stall of over six base intervals, a gateway that cannot read a recent base block serves only reads that bring a token.
