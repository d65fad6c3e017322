# Old disks alone forked the chain

This page tells of the first fix. [A cold start](../cold-start.md) has the rule that replaced it, and what became of the cases that are called open here.

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Signer D was down while A, B and C confirmed a block. All three were killed, and B and C came back on images that were seconds old, beside D.
They signed a second block at that height, and two gateways confirmed different blocks. Nobody lied.

**Cause.** `recover` believed a quorum's answers even when all of that quorum had just started, and had only their disks to go by.

**Fix.** An answer says whether its sender is still starting. Every node that starts, producers too, also needs a witness (`internal/tenure/witness.go`): active signers
with over 30%, or every signer, or every listed gateway. A signer is held to the latest lock that it was told of. `accept-lost-votes --without-witness` releases a signer;
without that flag the command does not. The doctor and the alarm `start_blocked` say when the chain waits for operators.

**Tests.** `internal/node/olddisks_test.go` plays the accident, the guide's procedure after it, and the power cuts that must not hang. `internal/tenure/witness_test.go` has each rule.
`go test ./internal/lab/sim -run 'OldDisks|AfterRestarts' -accidents 3000` plays both kinds from seeds.

**Cost.** Nothing while over 30% of the weight stays active. After a colder start, 5 s if a signer or a listed gateway is missing. If one of each is missing, the chain waits for
either, or for operators. An answer is two bytes longer, so builds cannot be mixed. Old journals are read as before.

**Two flaws of the first fix** each let a confirmed block be replaced, on whole nodes:

- A wiped signer whose loss had been accepted counted towards "every signer", though it knew nothing. So plain `accept-lost-votes` did stand in for a witness.
  Its answer now says that it forgot. After such a start with a listed gateway missing, operators need `--without-witness`. The test is `TestAnAcceptedLossBesideOldDisksReplacesNoConfirmedBlock`.
- The 5 s for the rest ran from the quorum's answers. After a longer wait, an empty gateway that came back a moment before the signer that remembered set everyone off at once.
  The 5 s now begin again with such a late witness, which is what that start costs. The test is `TestOldDisksWaitForTheRestOnceTheFirstWitnessIsBack`.

**An empty gateway** was a witness too, though it knew nothing, and was even its own. It now counts as missing until it has been active. The register `data/witness` keeps that across a restart,
and also exposes `data` that was restored as new files. A first attempt at this hung 7 of 5,000 seeds, in which every node was up and a signer had lost its votes. Such a signer now says so, and
when every signer and listed gateway has replied, nobody is left to wait for. None of 20,000 seeds then hung. The tests are `TestOldDisksReplaceNoConfirmedBlockThoughTheGatewayIsEmpty` and
`TestBlocksGoOnAfterAPowerCutThatWipesASignerAndTheGateway`. The cost: a cold start with a signer away or mute, and a listed gateway empty, waits for that signer or for operators.

**A signer that had lost its votes but not its blocks** at first told nothing of those. If it was the last to remember, and took over 5 s to hand them over, old disks replaced them.
Its reply now names its tip, and the asker catches up to that. The test is `TestOldDisksWaitForTheBlocksOfASignerThatLostOnlyItsVotes`.

**A damaged gateway** answered with the tip to which damage had set it back, though it still had the heads of later blocks. It now tells of the last of those, and catches up to it.
The test is `TestOldDisksReplaceNoConfirmedBlockThoughTheGatewayHasLostItsLastBlocks`.

**Images from before block 1** were not guarded until the first anchor. A new network now needs a witness as any other start does.
The test is `TestImagesFromBeforeBlockOneReplaceNoConfirmedBlock`. The cost: a network cannot be founded with both a signer and a listed gateway missing, unless operators release it.

**An empty gateway beside such images** still counted, since every gateway is empty at a founding. That forked 31 of 3,000 seeds of old disks, empty gateways, pauses and switches.
`init` now marks a gateway's `data` as unused, as it makes a signer's empty journal, and only that mark lets a gateway with no block count. None of those seeds forks any more.
The test is `TestImagesFromBeforeBlockOneReplaceNoConfirmedBlockThoughTheGatewayIsEmpty`. The cost: if a gateway's `data` is not the one that `init` made, a founding waits for every signer.

**The mark of another key.** An operator who had lost a gateway's disk could run `init` again and put the old key in the new folder. The empty gateway then had the mark, and was a witness at any height.
The mark now names its key, as a signer's journal does. The test is `TestOldDisksReplaceNoConfirmedBlockThoughTheGatewayHasTheMarkOfANewKey`.
A disk image from before the first start still brings the mark back. It is an image that was rolled back like any other, so `data/witness` must be deleted from it.

**Every signer rolled back at once,** as when they share storage, left the gateways only 5 s. With two listed gateways away for longer, or one away and one empty, a confirmed block was replaced.
Where several are listed, "every signer" now also needs one of them, on the disk that it had. A power cut that kills one gateway still leaves another, and a network that lists only one, or has no block yet, goes on as before.
The tests are `TestSignersThatAllHaveOldDisksWaitForOneOfSeveralGateways` and `TestBlocksGoOnAfterAPowerCutThatKillsOneGatewayOfTwo`. The cost: after a cold start with all of several gateways away, there are no blocks until one is back.
Nobody could pay then anyway, but to replace them all, operators now need `--without-witness` first. So they do if one gateway is dead and the others are empty. Gateways that are not listed answer nothing meanwhile.

The simulator's test of cold starts had required blocks with both of its gateways dead. The signers see just the same when they have all been rolled back, so to pass it was to fork there.
It plays the same seeds, and still requires blocks within the same 25 s, unless both gateways are dead and 70% of the weight was not active at once. Then 70% must say that they lack a witness,
and blocks must come within 25 s of either remedy: one gateway is back, or operators release over 30%. It also plays those seeds with one gateway dead.
`TestAfterAPowerCutThatKillsEveryGatewayBlocksGoOnOnceOneIsBackOrOperatorsStepIn` has the alarm and both remedies on whole nodes.

To wait for all but one of the gateways was weighed, and not built. It would help only where the first gateway to come back is itself behind, and it would let two dead or lying gateways keep the rest from serving wallets.

**A network that lists no gateway** has only the 5 s, and has no payment to lose. Producers take transfers only from listed gateways, and the commands refuse a genesis or a change that lists none.

**Still open.** A fork remains if old disks hold 40% and no more than 30% is active, in two cases.

- Every signer that remembers is away, and every listed gateway is back on an image that was rolled back, or never saw the block. The nodes then see just what they would after a power cut that
  killed one signer, so any rule either forks here or hangs there. `TestOldDisksReplaceNoConfirmedBlockThoughTheGatewayHasAnOldDiskToo` shows it, and is expected to fail.
- No signer remembers at all. If every signer answers from an old disk, and so does one gateway of several, the other gateways get only 5 s. So does a gateway that is the only one listed. That is just what a power cut that killed them looks like. And if all signers and listed gateways
  have replied, and none remembers, waiting cannot bring the block back.

No other witness closes these. Every node already catches up to the newest anchor, but the last minutes have none. Standing producers are asked, and one that answers in the 5 s holds the others until they have its blocks.
To wait for them for ever would not help either: the producer may have been rolled back too, and one hostile producer beside one dead signer could then stop the chain.

**Also open: machines that are resumed with their memory.** On real processes, 79% of the weight and the acting producer went back 9 s, and were out of the others' reach for 4 s. They signed another block 62 at once,
when 90 had been confirmed, and every node then halted with `rival_chain`. With 30% or less resumed there was no fork. Such a signer never starts, so it asks nobody, and sees only what a pause and a partition would show it.
`TestASignerThatIsResumedWithItsMemorySignsNoSecondBlock` shows the cause, and is expected to fail.

No rule can close this and keep blocks flowing. Take two histories that are the same until the snapshot. In one, all but a quorum and a producer die at that moment, and blocks must go on.
In the other, everyone goes on, and later that quorum and producer are resumed, out of reach of the rest. Their memory, disks, clocks and messages are the same in both, so they sign in both.
Whatever they learn from the base chain is the same too, until a later block is anchored. If their clocks are set right as they resume, add a pause of that length to the first history.

The attempt was a guard that sent an active signer back through `recover` whenever its clock had jumped by over 2 s between two events. It failed both ways:

- It misses a machine whose clock is resumed too, or is set right only after the first vote. The test above still failed.
- With one signer of four and one listed gateway of two dead, a pause of the signers or a step of the clocks left the other three `wary`, with no block in the minute that was played. Only operators could have released them.
  `TestBlocksGoOnAfterAPauseOrAStepOfTheClocksBesideADeadSignerAndADeadGateway` stays, to catch such a rule.

Comparing `votes` with memory was not tried: a snapshot takes the disk and its cache back together, so they agree. It would take something that the snapshot does not hold,
such as a counter on another machine or a hypervisor's generation ID, which not every host has.

With 50 and with 100 signers in simulated time, blocks came 0.8 s after a cold start, and within 5.7 s after one with a quarter of the weight or a gateway dead.
