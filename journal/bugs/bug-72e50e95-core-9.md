# A gateway that had lost its base node kept streams that never said `final`

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** A stream went on giving blocks, and 40 s after a payment was final had not said so.

**Cause.** A stream was checked only when it opened.

**Fix.** With that of [gateway-3](bug-72e50e95-gateway-3.md).

**Test.** `TestAStreamEndsIfThereMayBeNewsThatItsGatewayLacks`.

**Cost.** As there.
