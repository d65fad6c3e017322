# `confirmed` and `final` webhooks shared a `webhook-id`

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** With two notifiers and one endpoint that drops repeats, the shop never acted on `final`.
- **Cause:** The id left the status out.
- **Fix:** The id covers any status but `confirmed`, whose ids stay as they were.
- **Test:** `TestEachStatusOfAPaymentHasAnIDOfItsOwn`.
- **Cost:** A replay with `--wait final` gives new ids to what an earlier release has sent. Entries keep their `id`.
