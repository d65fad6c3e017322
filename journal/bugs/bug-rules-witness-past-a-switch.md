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
The gateway that is fetching a certified block now holds every node that starts. If every disk that had that block is gone, operators must [stop all nodes at once](../../docs/operate/recover.md#a-lost-quorum).

## Three ways round the first fix

**Found by** a second tester, on real processes. Each replaced confirmed blocks again.

- **The one who remembered had been brought in by the switch,** so nobody asked it. While witnesses are short, a node that starts now asks non-members too, and takes only the switch block from their replies.
- **Damage had set the gateway's tip back to before the switch.** It now looks for the switch in the heads above its tip too.
- **The gateway's reads failed just when it was asked.** It now keeps recent switch blocks in memory.

The damaged gateway then took the other blocks over its own saved heads, raised no alarm, and denied what it had confirmed. It now refuses to replace a head that it has confirmed, and exits, saying that the chain has forked.

**Test.** The three cases of `TestOldDisksWaitForTheBlocksOfAGatewayThatIsPastASwitch`, `TestANonMemberIsHeededOnASwitchOnlyWhileWitnessesAreShort`, `TestANodeKeepsARecentSwitchThoughItsDiskCanNoLongerBeRead`
and `TestADamagedGatewayStopsIfABlockThatItConfirmedHasBeenReplaced`.

**What is left** belongs to [rules-1](bug-rules-1.md). Nodes cannot wait for a signer or gateway that their disks do not name. It stops them only if it connects before they have their witnesses, or in the 5 s after that if one is missing.
Nor does a gateway dial signers that the switch has retired. Those can go active without it, and only the standing producers, who do reach it, then keep blocks from being made.

## Two more

**Found by** a third tester, on real processes.

- **A signer whose tip damage had set back showed no switch,** since only gateways looked above their tips. Old disks replaced its blocks. Every role now looks: `TestOldDisksWaitForADamagedSignerThatIsPastASwitch`.
- **A gateway that had also lost its last head refused the other blocks at only one start.** That start emptied `data/witness`, with the height that it had confirmed, so the next took them and denied confirmed transfers.
  The register now keeps that height under a new mark, `behind`: `TestADamagedGatewayThatHasAlsoLostItsLastHeadStopsAtEveryStartAfterAFork`. A gateway whose register is lost or deleted [keeps all its heads](bug-rules-deleted-witness.md).

## A lost head of the switch

The same tester zeroed the page of a gateway's heads that held the switch block's. The gateway then had no certificate that the old set could check, and old disks replaced its blocks. A signer that had lost all of `data` was as silent.

Every node now saves the certificates of its last 16 switch blocks in a small file, `switches`, which a signer keeps beside its votes. That costs one synced write at each switch and start. It first took the place of looking above the tip, and a fourth tester then forked a network at its first start after an upgrade, when there is no such file. Nodes now do both,
and a gateway whose mark is from an earlier version keeps all its heads.
To wait for any member that claims a height which cannot be checked was weighed, and not built: one liar could then hold up every cold start.

**Test.** `TestOldDisksWaitForAGatewayThatHasLostTheHeadOfASwitch` and `TestOldDisksWaitForASignerThatIsPastASwitchAndHasOnlyItsVotes`.
