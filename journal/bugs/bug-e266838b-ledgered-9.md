# A rolling restart beside a signer with no link to the gateways stopped new wallets

ledgered-9, which was a known issue. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** One signer of four could reach no gateway. While another restarted, blocks went on, but only half of the weight vouched for any gateway. So no gateway gave a balance, and `send` failed.

**Cause.** A gateway's questions were relayed only by other gateways, which lacked the same link.

**Fix.** A listed gateway that hears no quorum also asks through two of the signers that it hears, in turn. The answers are signed, as they are through a gateway. A signer relays only for listed gateways, and at most eight rounds a second, which is what other signers answer it.

We could instead have failed `/readyz` at the unlinked signer. That only stops the restart, and does nothing when the other signer crashes.

**Cost.** None while a gateway hears a quorum. In an outage each signer signs up to two more answers for each round of a listed gateway.

**Test.** `TestARestartBesideASignerWithNoLinkToTheGatewayStopsNoReads`, which was expected to fail.
