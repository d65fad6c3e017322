# A gateway that was cut off told its streams "no news"

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** A shop followed its account through the proxy. Its gateway lost its peers, and a payment was confirmed through another. The stream stayed open, and never gave it.

**Cause.** A stream was checked only when it opened.

**Fix.** A stream ends in place of saying "no news" if other gateways may have more blocks. It also ends if its gateway's base node has long lagged, and signers have more that is anchored or final. It stays in a stall, when no gateway has news, and with `allow_stale=true`.
A wait for `anchored` or `final` is left as it was: a gateway that is cut off can still read anchors, and the wait has a timeout.

**Test.** `TestAStreamEndsIfThereMayBeNewsThatItsGatewayLacks`.

**Cost.** The end comes up to 10 s after the last event. A client whose only gateway has lost its base node now needs `allow_stale=true` to go on hearing of blocks, as a new stream already did.
