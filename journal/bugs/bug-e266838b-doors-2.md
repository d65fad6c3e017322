# A stranger could learn whether an address was a customer's

doors-2, found by a model that tested the fixes of a private network, and wrote none of the code. e266838b has it too.

**How it showed.** A fresh key submitted a payment of 1. It got `below_reserve` until the receiver was first paid, and `insufficient_funds` afterwards.

**Cause.** Refusals were concealed only from keys that are not the sender's, and a fresh key is its own account's.

**Fix.** A sender that has never been paid gets one refusal in place of all that depend on the receiver. The time that the refusal takes can still differ.

**Test.** `TestASenderThatWasNeverPaidCannotTellWhoIsACustomer`.
