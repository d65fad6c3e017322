# The explorer stayed green for 15 s if its gateway hung after giving its status

**Found by** a tester of the connectors, in a real browser.

**How it showed.** The gateway was paused during a request for `/v1/base`. The badge stayed green for 15 s, where 3 s is promised.

**Cause.** The page timed only the request for the status, which is the first of each reading.

**Fix.** The page times the whole reading, and starts afresh at each reply.

**Test.** `TestAGatewayThatFreezesAfterItsStatusIsNotLive`.
