# A gateway whose mark had been deleted took other blocks over those that it had confirmed

**Found by** a developer and a tester, reading the code.

**How it showed.** In a test, damage had set a gateway's tip back, and its `data/witness` was deleted, as the guide advises after a rollback. Every other node was on an old disk, and they [forked the chain](bug-rules-1.md).
The gateway replaced its own heads with the other chain's, and said nothing.

**Cause.** The gateway [keeps its heads](bug-rules-witness-past-a-switch.md#two-more) up to the height in that register. A register that was missing, damaged or a copy was made again with no height.

**Fix.** Such a gateway now supposes that it has confirmed every head that it has. It writes that height into the new register, and exits with "the chain has forked" if one of them is signed otherwise.
The height is kept even if the tip is whole at that start, since damage may come before the next.

**Test.** `TestADamagedGatewayWhoseMarkWasDeletedStopsAtEveryStartAfterAFork`.

**Cost.** A gateway that loses the register while it holds a liar's heads that it never confirmed also exits. Deleting `data/chain` ends that.

## A gateway that was far behind

The guard worked only at a height whose head the gateway fetched again. A gateway that was over `trace_blocks` behind [took the shortcut](../shortcut.md) past those heights, damaged or not.
It then followed the other chain, and raised no alarm.

**The attempt.** A node that starts with any blocks was made to try the heads first, as after a retrace. The test then passed. But that takes the shortcut from every node that has been away,
`TestANodeThatSleptAndTookTheShortcutCanStillStartTheNext` failed, and such a node still skips once the heads are overdue. So it was not kept.

**Fix.** Before it skips, a gateway asks for a proof of its last confirmed block under the history root that it skips to. If the proof shows another block it exits, and with no proof it waits. Signers do not check.
The tests are `TestAGatewayThatIsFarBehindStopsAfterAFork` and `TestAGatewaySkipsNoHeadsUntilAPeerProvesThatItsLastBlockIsBelowThem`.

**Cost.** One more round trip for each skip. With the second test's chain and a peer in the same process, the call and its check took 5.4 to 8.1 ms: three means of 100 calls, on busy cores.
