# Replicas rejected an order that the balance covered

- **Found by** the model that wrote the replicas' payer for rule version 4, in one run of a test.
- **How it showed:** With a balance of 100, a replica admitted an order of 60. Another wallet spent 50. The next order, of 40, was closed as `insufficient_funds`, though the first could not be paid and 50 was there.
- **Cause:** A wallet refuses a payment that its balance does not cover beside its open orders. That is a guess, since an open order may never be paid. It costs a wallet's caller nothing, who can order again. But the payer turned the guess into a close, which is for good.
- **Siblings:** The first order may also be cancelled, be closed by another replica, or be held up by a rise of the fee and rejected later.
- **Fix,** in Go and TypeScript:
  - The wallet says which refusal it is. `ErrFundsInUse` means that the balance alone covers the payment. The payer sets such an order aside, and tries it again until it passes or the balance itself is short.
  - An open order that the proven balance no longer covers holds no funds. Without that, the order of 40 would wait a minute for a new wallet.
- **Options:** The second half alone mends the scene and none of its siblings. To start a new wallet at each such refusal would sign every open order again, in just the busy moments that cause it.
- **Cost:** An order that others do leave without funds is rejected a block or two later than before. If later orders keep its funds in use for a minute, a new wallet judges all in the queue's order.
- **Deleted:** nothing.
- **Tests:** `TestAnOrderWhoseFundsAreGoneHoldsNoneAgainstALaterOne` and `TestAnOrderThatTheBalanceCoversIsNotRejectedUntilOthersHaveTakenItsFunds`.
- **A test that changed:** `TestAnOrderIsNotRejectedUntilItsCloseHasWon` got its refusal from an earlier open order, which no longer leads to a close. Its order is now above the balance, and funds come before the lost payment wins. Its assertions and its planted bug are the same.
