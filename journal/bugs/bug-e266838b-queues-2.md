# An order that is held back loses its funds to a later one

queues-2. Found by a model that tested the fixes to e266838b and wrote none of the code. It is open.

**How it showed.** One call had an unfreeze of X, a payment to X and a payment to Y, with funds for only one payment. Y was paid, and X's order was rejected. e266838b, which held nothing back, pays X.

**Cause.** `quillway_pending` passes over the held-back row, so the wallet never counts its amount.

**Why it is open.** To hold all later orders back too would let one admission that a signer holds up stop the whole queue. The cure is for the wallet to count held-back amounts as in use, and neither language's wallet can be told such amounts yet.
