# Open below rule version 4: with the base chain down, one stopped gateway takes all new receipts away

- **Found by** a model that tried to break the newest fixes, and wrote none of them.
- **How it showed:** Blocks flowed, but the other gateway refused look-ups, receipts, histories and repeated payments. Its doctor passed.
- **Cause:** Since [chain-3](bug-72e50e95-chain-3.md), a blind gateway needs the word of every listed gateway. One that has stopped looks like one that is cut off with the base chain, and says `final`.
- **Fix:** The refusal stays, since a right answer comes first. The doctor now fails, and names the gateway.
- **Test:** `make open-bugs BUG=nodes-3`, and `TestAGatewayThatRefusesStatusesForWantOfAnotherNamesIt`.
- **Cost:** Operators must bring back the base chain or that gateway, or unlist it.

**Why no rule can close it.** Take gateways A and B, where A and the signers hear neither B nor the base node. Either both have stopped, or both are beyond a cut, where B sees an anchor buried and says `final`. A gets the same messages in both cases, so if it answers in the first, it takes `final` back in the second. A farewell from B as it stops would not help, since B may start again beyond the cut.

**Closed under rule version 4.** [Statuses now come from the signed chain](../signed-status.md). Gateway B can no longer say `final` by itself, so A need not hear from it. The script holds there.
