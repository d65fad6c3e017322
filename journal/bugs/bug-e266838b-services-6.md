# A payment that followed its receiver's admission was rejected

services-6. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** In a closed currency, one call had both. The payment was rejected as not admitted.

**Cause.** Only an order below the reserve waited for earlier ones.

**Fix.** As for services-1. An order whose receiver is not open, or whose approval is of a later change, also waits for earlier orders to that account, until its own expiry.

**Test.** `TestAnOrderWaitsForTheEarlierAdmissionsOfItsReceiverAndForNoOthers`.
