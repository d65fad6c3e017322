# `cancel` sent the payment that it was asked to cancel

**How it showed.** A payment had never reached a gateway. The first post of its cancellation was lost, the wallet then posted the payment itself, and that was confirmed.

**Cause.** A new Go wallet held the cancellation before it had read its store. So the payment came last among its nonce's transfers, and the last is the one that is sent again.

**Fix.** `Cancel` reads the store first, as TypeScript's already did.

**Test.** `TestACancellationNeverSendsThePaymentThatItCancels`. It cost nothing.
