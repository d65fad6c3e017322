# The audit took an unlisted gateway for a listed one that was lost

**Found by** a model that tried to break the fix of [leads-5](bug-72e50e95-leads-5.md), and wrote none of it.

**How it showed.** The one gateway that had a payment was lost. The audit was given the other listed gateway and a partner's, and wrote last balances without the payment.

**Cause.** The first fix only counted the gateways that answered, since a status named no key.

**Fix.** `/v1/status` gives the gateway's key, and the audit demands that of every listed gateway.

**Test.** `TestNoLastBalancesAreWrittenIfALaterBlockMayHaveBeenConfirmed`.

**Cost.** One more field in the status. Gateways of earlier releases lack it, so their networks need `quillway last-balances`.
