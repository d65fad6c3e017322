# Old disks replaced confirmed blocks though a gateway that remembered them was up

**Found by** a tester of the rules for starting, on real processes.

**How it showed.** Every signer was rolled back to block 9, from before a change of signers that had no anchor yet. The gateway had confirmed block 25, never stopped, and answered every query.
The signers' links were slow, so block 10 took over 5 s to fetch. They signed other blocks 10 to 18, and the gateway halted. Without the change of signers, they waited and caught up.

**Cause.** The gateway's tip was signed by a set that they did not know yet, so they could not tell its answer from a lie, and dropped it. The gateway thus looked absent, and
[an absent gateway gets only 5 s](bug-rules-1.md). The tester forked the chain by a second way to look absent too, with no switch: a gateway that knew a block's certificate, and was still fetching the block, did not answer at all.

**Fix.** A query names the asker's epoch. A peer that is past it adds the certificate of the block that ended that epoch, which the asker's own set has signed. The asker catches up to that block, and then asks again.
A liar cannot forge it, so nobody waits on a mere claim. A gateway or producer that is fetching a certified block now answers, and names that block.

**Test.** `TestOldDisksWaitForTheBlocksOfAGatewayThatIsPastASwitch` plays it on whole nodes. `TestANodeCatchesUpToTheFirstSwitchThatAPeerShowsThoughItCannotCheckThatPeersTip` and
`TestANodeShowsWhoeverAsksTheSwitchThatEndedTheirEpoch` have the rule. `TestAGatewayThatIsAboutToConfirmABlockNamesItAndDoesNotLookAbsent` replaces a test that required silence, and like it allows no answer below that block.

**Cost.** Queries, answers and abstentions have a new field, as part of `quillway/4`.
