# In a closed currency with no fee and no reserve, a stranger admitted itself

- **Id:** core-1.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** An address that had never been paid sent a change of another's keys, of amount 0 and fee 0. It was then paid 700.00, was not frozen, and spent it.
- **Cause:** An account is born frozen only if it is empty when it is first paid. The rules let an empty account send what costs nothing, which raises its nonce.
- **Fix:** The rules are frozen, so this is not cured in them. Gateways refuse such a transfer as `frozen`, and producers leave it out, until the account is admitted. `genesis` and `settings propose` refuse to make a currency both closed and free, unless it has openers. A network that is so already can still make other changes, and needs a price to be safe from a dishonest producer.
- **Test:** `TestAnAccountOfAClosedCurrencySendsNothingUntilItIsAdmitted` and `TestACurrencyCannotBecomeBothClosedAndFree`.
- **Cost:** A new closed currency can no longer be wholly free without openers.
