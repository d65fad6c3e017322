# A url that had been mended still got the webhook

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** While no block became final, the wrong url took a deposit's webhook 5 s after `add` had returned.
- **Cause:** The notifier read changes only when it was given a block.
- **Fix:** It also reads them before each round of retries.
- **Test:** `TestAMendedURLGetsWhatWaitsThoughNoBlockComes`.
- **Cost:** One listing of a folder each second.
