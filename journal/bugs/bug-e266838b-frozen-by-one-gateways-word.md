# One gateway's word that a receiver was frozen had an order rejected for good

Found by a model that tested e266838b and wrote none of the code.

**How it showed.** On a private network the first gateway that was asked said that a free receiver was frozen. The wallet refused the payment, and replicas closed its ref.

**Cause.** A payer there gets no proof of a receiver. "Not open" needed the word of every gateway that answers, and "frozen" only one's.

**Fix.** After a "frozen" the wallet asks all its gateways. If one denies it, the call fails with an error that is no refusal, so replicas set the order aside. It does not go by the denial, or a liar anywhere in the list could have a frozen account paid.

**Cost.** A refusal for a frozen receiver takes one more round trip, or the client's patience if a gateway hangs. If all that answer lie, nothing shows it.

**Tests.** `TestNoPaymentIsRefusedForAFreezeThatAnotherGatewayDenies`, and TypeScript's `frozenword.test.ts`.
