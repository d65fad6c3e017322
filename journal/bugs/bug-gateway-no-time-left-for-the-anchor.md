# A payment that had waited for its block was refused, since signers had read its anchor first

**Found by** CI, on busy cores.

**How it showed.** In the drill `abuse`, one payment of a newcomer with no token got `behind`: "more is anchored or final than this gateway has been able to read". Nothing was lost.

**Cause.** If signers give a transfer's block a higher status, the gateway has 1.5 s to catch up before it refuses. It counted those from the request's start, so a payment that had waited that long for its block had none left.
That this was the drill's cause is inferred from the refusal's text, since it was not brought about there again.

**Fix.** For a transfer that is confirmed during its wait, the 1.5 s begin when the gateway looks at the signers' word.

**Test.** `TestAPaymentsWaitForItsBlockLeavesTheGatewayItsTimeToReadTheBaseChain`.

**Cost.** If the gateway does not catch up, that refusal comes up to 1.5 s later.
