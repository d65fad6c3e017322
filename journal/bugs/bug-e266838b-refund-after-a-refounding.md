# After a refounding, a refund's retry failed with a bare `not_found`

Seen once by a model that attacked the fixes to payouts and wrote none of the code. It happened every time.

**Cause.** A refund begins with the payment's receipt, which the new network does not have. So even a refund that had been paid was told as an error, and its owner might pay it again by hand.

**Fix.** A refund that the book shows to be paid is reported as paid. Any other is still refused, since its payment may have been lost with the last blocks, and the error now says so and what to do.

**Test.** `TestARefundOfAPaymentFromBeforeARefoundingIsReportedOrSaysWhatToDo`. TypeScript has the same code, and no test with a refounding.
