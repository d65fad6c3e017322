# With a token, a gateway said `not_found` of a paid ref and of its receipt

ledgered-1, found by a model that tested e266838b and wrote none of the code.

**How it showed.** It took no fault: another gateway had confirmed the payment a few milliseconds before.

**Cause.** A token lets a read rest on the signers' word of the last 2.5 s. The look-up of a ref, and the receipt of a transfer that the gateway still held, went by that and then said `not_found`.

**Fix.** Both call `awaitAbsence`, as every other denial does. Such an answer now costs a round trip to the signers.

**Test.** `TestNoRouteDeniesOrPassesOverAConfirmedBlockOnRecentVouching`, which asks for every denial with and without a token.
