# A halted gateway answered a newer token from its final height

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A client that had been shown block 18 asked a halted gateway for a history, and got one of height 0. So it was with the lists of blocks and tenures, the settings and the signers.

**Cause.** The token was compared with the gateway's tip, but a halted gateway shows only what is final.

**Fix.** Such a read gets `halted`, unless it asks only for final blocks by their heights. Settings above the final height get `halted`, and not `not_found`. The explorer asks by height.

**Test.** `TestAHaltedGatewayLeavesOutNoBlockThatItsClientHasSeen`.

**Cost.** A client with a newer token must bound its reads at a halted gateway, or ask another.
