# A gateway that woke called a final payment confirmed

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it showed:** It had no base node, and was paused while a payment became final. It said `confirmed` to a repeated POST that came as it woke.
- **Cause:** Any block above the gateway's tip at the request's start passed for a new one, whose status nobody can have shown.
- **Fix:** That holds only if the gateway was current then.
- **Test:** `TestABlockThatAGatewayFetchesAsItWakesIsNotTakenForANewOne`.
- **Cost:** A payment that comes to a blind gateway during a stall is doubted as an old one is.
