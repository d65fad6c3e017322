# TypeScript's replicas rejected an order with a far expiry

services-5. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** An order that expired in 9999 was closed as invalid. Go's replicas paid it.

**Cause.** The wallet was given all the time that was left, and takes at most ten years.

**Fix.** Both packages give it at most nine.

**Test.** `TestAnOrderIsPaidHoweverFarItsExpiryAndOneThatCannotBeReadStopsNoOther`.
