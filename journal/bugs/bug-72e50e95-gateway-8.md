# A client with `Connection: close` did not hear `overloaded`

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** Python sent a batch of 2.6 MB in 10 s to a gateway whose memory was full, and got a broken pipe.

**Cause.** The socket was closed 5 s after the refusal, though a body has 15 s.

**Fix.** The socket stays open while a body is arriving in its time. That covers every early refusal, HTTP/1.0, and connections that are being drained.

**Test.** `TestAClientThatAsksToCloseHearsARefusalAfterItsSlowBody`, `TestARefusedBodyThatNeverEndsDoesNotKeepItsConnection`.

**Cost.** Such a connection can last 15 s longer.
