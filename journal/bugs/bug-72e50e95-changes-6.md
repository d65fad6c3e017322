# A refusal of the head or of a chunk was lost behind a slow body

**Found by** a model that tried to break the fixes of the gateway, and wrote none of them.

**How it showed.** Over HTTP/1.1, a request with 200 headers and a body that took 9 s got a broken pipe after 5 s.

**Cause.** The fix of [gateway-8](bug-72e50e95-gateway-8.md) waited only for a body whose end could be found.

**Fix.** After such a refusal the gateway reads on until the client closes, or a body's 15 s are up.

**Test.** `TestARefusalOfTheHeadOrOfAChunkOutlastsASlowBody`.

**Cost.** Such a connection can last 10 s longer.
