# After a hole, no shop could refund any sale

A model that tested e266838b and wrote none of the code found it, as phones-6.

**How it showed.** `refund` and `newRefund` tried until their deadlines, though the shop had nothing in the hole.

**Cause.** They wanted every gateway's word that the next number was free, and a gateway with a hole never gives it.

**Fix.** They ask the wallet's book, and then search, which ends at a hole. Safety never rested on that answer: `Send` finds a number that was wrongly taken for free.

**Test.** TestAHoleInHistoryStopsNoRefund.
