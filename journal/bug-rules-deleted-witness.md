# A gateway whose mark had been deleted took other blocks over those that it had confirmed

**Found by** a developer and a tester, reading the code.

**How it showed.** In a test, damage had set a gateway's tip back, and its `data/witness` was deleted, as the guide advises after a rollback. Every other node was on an old disk, and they [forked the chain](bug-rules-1.md).
The gateway replaced its own heads with the other chain's, and said nothing.

**Cause.** The gateway [keeps its heads](bug-rules-witness-past-a-switch.md#two-more) up to the height in that register. A register that was missing, damaged or a copy was made again with no height.

**Fix.** Such a gateway now supposes that it has confirmed every head that it has. It writes that height into the new register, and exits with "the chain has forked" if one of them is signed otherwise.
The height is kept even if the tip is whole at that start, since damage may come before the next.

**Test.** `TestADamagedGatewayWhoseMarkWasDeletedStopsAtEveryStartAfterAFork`.

**Cost.** A gateway that loses the register while it holds a liar's heads that it never confirmed also exits. Deleting `data/chain` ends that.

## What is still open

The guard only reports a fork that has already happened, and only at a height whose head the gateway fetches again. A gateway that is over `trace_blocks` behind [takes the shortcut](shortcut.md) past those heights.
It then follows the other chain, and raises no alarm. `TestADamagedGatewayThatIsFarBehindStopsAfterAFork` shows it, and is expected to fail. With the damage left out of that test, the gateway did the same:
nothing checks that a node's own tip is an ancestor of the block that it skips to.

**The attempt.** A node that starts with any blocks was made to try the heads first, as after a retrace. The test then passed. But that takes the shortcut from every node that has been away,
`TestANodeThatSleptAndTookTheShortcutCanStillStartTheNext` failed, and such a node still skips once the heads are overdue. So it was not kept.

**Left to try.** Before it skips, a node could ask for a proof of its highest confirmed head under the history root that it skips to. That needs a rule for when no peer can give the proof.
