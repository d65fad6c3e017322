# With no ref, a new url still got older deposits

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** 250 was paid while the notifier was down. The address then got another shop's url, and so did the webhook.
- **Cause:** A new url under the same ref is taken for a mended one, and two rows with no ref have the same.
- **Fix:** `notify add` refuses a row that has a url and no ref. Taking each new url for a new holder would leave no way to mend one.
- **Test:** `TestARowWithAURLAndNoRefCanBeRemovedButNotAdded`.
- **Cost:** Such lists need refs.
