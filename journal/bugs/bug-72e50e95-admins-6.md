# A free currency with no money blocked every change

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** `propose` said that nobody could ever pay.

**Cause.** It lacked the exception that `genesis` has for prices of 0.

**Fix.** It passes such a currency if that does not change.

**Test.** `TestAFreeCurrencyWithNoMoneyYetBlocksNoOtherChange`.

**Cost.** None.
