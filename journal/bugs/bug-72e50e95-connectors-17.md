# `Retry-After` was not heeded

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** An endpoint that asked for 30 s had five requests in 20 s.
- **Cause:** All answers but 2xx were treated alike.
- **Fix:** The account rests as long as is asked, in seconds or by a date, up to 64 s.
- **Test:** `TestAnAccountRestsAsLongAsItsEndpointAsksUpToTheLongestRest`.
- **Cost:** None.
