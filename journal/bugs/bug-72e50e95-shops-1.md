# One order to the address of zeros stopped all orders

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Every term of the replicas ended with "the payment names no receiver".
- **Cause:** An order's check was looser than the wallet's, and the payer rejected only a list of refusals.
- **Fix:** Such an order is not placed. The wallet's refusals of a payment's own terms are `ErrInvalidPayment`, which rejects an order that is placed already.
- **Test:** `TestAnOrderWithInvalidTermsIsRejectedAndStopsNoOther`.
- **Cost:** None.
