# Accounts whose requests hung held up all the others

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** After payments to 3,000 such accounts, Ana's webhook had not been tried in 100 s.
- **Cause:** Each hanging request kept one of 256 workers for 15 s.
- **Fix:** After 2 s another worker takes its place. Cutting such requests short would send an endpoint that is merely slow everything twice.
- **Test:** `TestAccountsWhoseRequestsHangHoldUpNoOtherAtTheSameEndpoint`.
- **Cost:** Up to eight times as many requests at an endpoint that hangs. A limit is left, since nothing but a request shows whether an account hangs, and connections must be bounded: 128 such accounts a second in place of 17, and retries on time for 2,000 in place of 274.

`TestAnyNumberOfHangingAccountsAreRetriedOnTime` shows what is left, and is expected to fail.
