# `cancel` sent the payment that it was asked to cancel

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A payment had never reached a gateway. The first post of its cancellation was lost, the wallet then posted the payment itself, and that was confirmed.

**Cause.** A new Go wallet held the cancellation before it had read its store. So the payment came last among its nonce's transfers, and the last is the one that is sent again.

**Fix.** `Cancel` reads the store first, as TypeScript's already did.

**Test.** `TestACancellationNeverSendsThePaymentThatItCancels`. It cost nothing.

**A flaw of that fix.** A command that was still running at a lagging gateway could overwrite a height that another had saved under newer signers, so the next command could go back as far as that change. It now saves nothing if the cache knows more changes than it does. `TestACommandThatMissedAChangeOfSignersDoesNotLowerTheSavedHeight`. That costs one read of the cache for each save.
