# A link was paid after it had expired

- **Found by** a model that tested e266838b and wrote none of the code (public-1).
- **How it showed:** A wallet showed the payment, and sent it when the user agreed, 10 s after the link's end. A slow clock did the same.
- **Cause:** The link's date was turned into a span, which `Send` counted from its own start.
- **Fix:** A payment has `EndsAt` (`endsAtMs`), which a link sets and the wallet signs as the deadline.
- **Test:** `TestALinksPaymentEndsWithTheLinkHoweverLateItIsSent`, and billing.test.ts.
