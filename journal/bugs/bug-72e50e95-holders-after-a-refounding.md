# After a refounding, a new holder's webhook overtook the earlier holder's

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Ana's webhook waited through `notify --carry-over`, and Bo's reached the same url first.
- **Cause:** Two holders' webhooks were ordered by height, and heights begin again.
- **Fix:** They are ordered by their blocks' dates first.
- **Test:** `TestAnEarlierNetworksWebhookIsOlderThoughItsBlockIsHigher`.
