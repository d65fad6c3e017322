# A gateway that was cut off took its own token, and gave `confirmed` after `final`

- **Found by** a model that read the code, and wrote none of it.
- **How it showed:** On real processes, one gateway lost its peers and kept its base node. After the other had said `final`, a new client took the token from its `/healthz`. A look-up, a receipt, the block and a repeated payment then each said `confirmed`.
- **Cause:** Since [core-1](bug-72e50e95-core-1.md) such a gateway refused only clients with no token, and most of its replies give one.
- **Fix:** It goes by the base chain, which it is still reading, or it would be [blind](bug-72e50e95-chain-3.md). While no anchor names a block that it lacks, its statuses are as right as any gateway's. Once one does, they have all risen, and no token gets a status below `final`.
- **Test:** `TestAGatewayThatIsCutOffGivesANewClientNoTokenThatBuysAnOldStatus`. While it was expected to fail, it demanded a refusal of a status that had not risen. It now lets the status rise, and then demands a refusal on five routes, for older tokens too. The drill `cut-off` had demanded the old status with a token. It now allows a refusal, but only from a gateway that is cut off and has fallen behind the base chain.
- **Cost:** A client that had kept its token is refused there too, and must ask another gateway or send `allow_stale=true`. When the signers are only down, nothing changes.

## What failed

| Option | Why not |
|---|---|
| Give a new client no token, or one that stops at the final height | Both were built. An older gateway then takes the token, which `TestANewClientGetsNoTokenThatBuysAnOldBalance` caught. |
| Refuse every token whenever the gateway is cut off | No wallet could get a new receipt while the signers are down, which D81 promises. |
| Mark the token, by giving one unit of base work too few | Not built. Clients merge in the tokens of requests that they send with none, so any wallet that tried to pay in an outage would be marked. |
