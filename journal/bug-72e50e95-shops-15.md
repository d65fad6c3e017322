# A Python client that was killed left no trace of its payment

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** It had paid, and waited for an anchor. With no output to go by, the user paid again.
- **Cause:** It printed the transfer only as it ended.
- **Fix:** It prints the id and the bytes to standard error before it sends them. It still keeps no store, so every run is a new payment.
- **Test:** `TestThePythonClientFailsSafelyAtAHostileGateway`.
- **Cost:** One more line on standard error.
