# One secret signed for every party's url

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** The key that a partner needed for its webhooks also verified those of the firm's own `--url`.
- **Cause:** The signature is an HMAC, and all urls shared its key.
- **Fix:** Each url but `--url` gets a key that is derived from the secret and the url. Refusing other hosts would not do, since two parties can share a host.
- **Test:** `TestNoEndpointHasTheSecretOfAnother`.
- **Cost:** Endpoints that rows name need new secrets at the upgrade, and whenever their url changes.
