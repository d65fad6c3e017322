# A gateway that lacked blocks refused confirmed transfers as `frozen`, `not_frozen` or `not_open`

**Found by** a model that tested the rules of money, and wrote none of them.

**How it showed.** A payment after an unfreeze, a seizure and a take were confirmed at one gateway. Another, which was cut off, refused the same bytes by its old state.

**Cause.** The list of refusals that a block can remove had only the four codes of rule version 1.

**Fix.** The list is gone. Any refusal with `retry: true` that finds fault with the transfer is given only while signers vouch for the gateway, and is otherwise `behind`.

**Test.** `TestAGatewayThatMayLackBlocksGivesNoRefusalThatABlockCouldRemove`.

**Cost.** With no token, these refusals wait for a round trip to the signers.
