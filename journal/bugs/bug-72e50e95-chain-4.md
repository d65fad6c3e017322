# Slow clocks on 37.5% of the weight, with 25% down, stopped the chain

**Found by** a model that tested the core, and wrote none of it. The fix of [later-1](bug-72e50e95-later-1.md) caused it.

**Cause.** The producer counted the dead as right, and so gave true dates. But too few were alive to convince the slow signers of those.

**Fix.** A producer gives no later date than signers within its reach, with 40% of the weight, have reached.

**Test.** `TestAProducerDatesByTheSignersThatItReaches`, in internal/tenure.

**What is left.** Blocks then carry the slow clocks' dates, which wallets refuse as old. To the slow signers, a right 37.5% looks just like the fast third of later-1, whose date could never be taken back.

**Wallets no longer refuse those dates,** since they ask for [a proof of the present](../proof-of-the-present.md). The dates are still old.
