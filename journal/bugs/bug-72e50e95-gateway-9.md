# Two kinds of bad request got no problem document

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** Over HTTP/2 a stream of 1,600 accounts was only reset. Over HTTP/1.1 a body with a bad chunk got no reply.

**Cause.** Headers over the limits counted as a breach of HTTP/2, and a bad chunk as a client that had gone.

**Fix.** They get `too_large` and `malformed`. A target with no path, such as `*`, gets `malformed` too.

Frames that do breach HTTP/2 still get its own errors. So do headers of over 192 KiB on the wire, twice the limit that the client was told, since a gateway would have to decode them all to keep the connection.

**Test.** `TestTooManyHeadersGetAProblemDocumentOverEitherProtocol`, `TestBadChunksAreRefusedAndEndTheirConnection`, `TestATargetWithNoPathGetsAProblemDocument`. Two cases of `TestMalformedHeadersCostOnlyTheirOwnStream` demanded the reset, and are now `TestHeadersOverTheLimitsAreDroppedAndTheirRequestCanBeRefused`.

**Cost.** None.
