# `--valid-for` rested on a gateway's word

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A gateway that named a great height in `/v1/status` got a payment that never expired. It could keep that payment, and send it when it liked.

**Cause.** `send` counted the blocks from that unproven height.

**Fix.** It counts from the height of the payer's proven balance. An old proof can only make the payment expire sooner.

**Test.** `TestTheWallet/lets_no_gateway_put_off_an_expiry`.

**Cost.** One read of a balance takes the place of one of the status.
