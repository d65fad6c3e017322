# One liar kept a statement from ending, and stopped a TypeScript payout

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A gateway that always had more, one index further on, held a statement until its deadline. A `null` among the results of a batch ended `sendAll` as `pending`.

**Cause.** A feed left only a gateway that was idle. TypeScript did not check the results' shape.

**Fix.** In Go and TypeScript a feed turns to a probed gateway that has got further, or that has a receipt while its own only trickles. Once something has been left out, each gateway gets a minute by itself, so that a quick liar cannot take over from a slow, honest gateway every time. Results that are not objects are a failure of their gateway.

**Test.** `TestAGatewayThatCrawlsHoldsUpNoStatement`, `TestAGatewayThatTricklesHoldsUpNoStatement`, `TestALiarThatIsQuickerThanTheHonestGatewayStopsNoStatement`; "is not waited for at a gateway that crawls" in `omissions.test.ts`; "a payout goes past a gateway whose results have the wrong shape" in `replies.test.ts`.

**Cost.** A read that lasts over 8 s takes turns between the gateways.
