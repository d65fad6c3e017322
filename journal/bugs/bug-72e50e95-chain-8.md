# A stopped signer's fast reading helped to date the chain an hour ahead

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** A fast signer was stopped. Within a minute another signer and the producer were fast, and the right signers signed their date.

**Cause.** A reading outlived the link to its signer, which could then never take it back.

**Fix.** A reading counts only while the link on which it came lasts.

**Test.** `TestTheClockOfASignerThatHasGoneHelpsNoLaterDate`, in internal/tenure.
