# The drill `cut-off` expected a token to count after an anchor had landed

- **How it showed:** on a busy machine, under rule version 4, a gateway that was cut off refused `GET /v1/blocks/1` with a token.
- **Cause:** the drill. A gateway that is cut off, and sees the anchor of a block that it lacks, lets no token count: every status has then risen, and it may have given that token itself. D81 says so, and `TestAGatewayThatIsCutOffGivesANewClientNoTokenThatBuysAnOldStatus` demands it. The drill allowed for that only below version 4. That an anchor had landed in that run is inferred, since nothing else gives this refusal to a token.
- **Fix:** `requireOnlyThePast` takes the refusal only from a gateway that is cut off, and only if the base chain itself has an anchor above that block. Otherwise the check is as it was. The protocol page now names the case.
- **Test:** `TestInSimulatedTimeAGatewayThatIsCutOffSeesLaterAnchors` always has such an anchor, and failed the old check in the same way.
