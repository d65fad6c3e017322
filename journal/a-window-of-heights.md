# Signers vote on a window of heights

**The problem.** Across five regions a vote takes 86 ms, and a block took three of them after its stripes, one height at a time. So blocks came about 300 ms apart whatever the interval, and the p99 of a wallet's wait was over 1 s. Proposing ahead hid the stripes' time, but was an exception to a machine with one height: `quick.go`, `m.early`, and a second seal of the same block.

**What we built.** [The rules](../docs/protocol/voting.md#the-window) keep a tree of blocks above the tip. Signers pledge on the head, and a vote covers the block's ancestors. Versions 1 to 3 run on the same machine, with a window of one.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How wide? | The slack divided by the interval, from 1 to 16 | A setting: operators could make it too narrow for their distance. Always 16: a wiped signer would sit out a minute of 2 s blocks. |
| Where does the window begin? | At the signed tip | At the decided height: it would save one vote of depth, and lose the simple bound on where a forgetful signer may have voted. |
| How does a turn begin? | It proposes the latest certified block again, and seals on it at once | A new frame that carries a certificate of an ancestor. Proposing again costs one pledge, changes no frame, and is what a window of one already does. |
| Does a signer vote at every height? | Yes | Only at the highest: BLS votes add up only for one statement, and signers that skip different heights might make no quorum. A higher *certificate* does spare the check of lower ones. |
| When may a signer pledge? | Once the node says that it has room for the block (`Found`) | On the bare proposal: signers with full disks would certify a block that they never lock on. Those with room would lock, and then refuse the switch that frees the disks. |
| How are deadlines judged with no body? | By the block's date, since no deadline in a valid block is earlier. An old date waits for the body. | Judging at the lock: a certified block may be locked by others, and must be finished. |
| What does a signer sign on? | The highest lock certificate of a block that it holds | The highest known: it would vouch for a height that it has not signed, and gateways' reads would wait for that. |

## What else had to change

- **The guard.** It signed only its last block again. Had every node crashed with blocks 11 to 14 signed and no certificate, 11 to 13 could never have got one. It now keeps the hashes of a window, in the same file. With a window of one that file is as before.
- **Lost votes.** We first had a signer sit out one window. The exhaustive model found a split: its forgotten pledge completes a certificate of a later turn, which frees others from a lock that it has since helped to make one block higher. It now sits out two windows less one block, which is still one block for a window of one.
- **Starts.** A pledge certificate no longer proves that its block exists. An answer that tells of a lock now counts only once the block has come. That replaces the minute's wait and the second round of asking, which stay in `withheld.go` for versions 1 to 3 alone. Our first form deadlocked when every node had lost its data: signers waited to be served a lock, whose parent they first had to sign again. Such answers now suffice for catching up, and for nothing more.
- **Switches.** A new epoch takes up the switch block's turn, so it can revisit a turn and height at which a signer voted on a dead branch. Votes do not name their epoch, so the two would convict it. We weighed a jump in the rungs at each switch, which breaks the count of failed turns, and ignoring evidence near a switch, which weakens a promise. Instead the record raises a *fence* round those votes. It costs a hand-off, and only when a dead branch reaches above the switch.
- **Certificates high in the window** may be a later set's, so one that fails convicts nobody. Its sender gets no further pairing for such certificates for 4 s.
- **Repeats.** Votes are repeated by the time since the last at the *next* height. By the last vote of any height, a row of failing turns could have put off the repeat of a lost signature for ever.
- **Syncs.** A signer saves three times for each block. Events that are waiting now share a sync, for no longer than the last sync took. With syncs of 70 ms and an interval of 100 ms, in simulated time, that took blocks from 215 ms apart to 99, and the tip's age from 3.3 s to 0.4 s.

**Two gaps are left.** A signer that lost its votes, and whose wait a switch block cuts short, knows the old epoch's turns only from others' answers. If it voted in a later one, on a dead branch, and the new epoch comes to that turn within a window of heights, it is convicted of voting twice. No block can fork from it.

The other is in the guard, which signs nothing new below its last signature. A lagging signer can pass over block h and sign h+1, as a real guard's file showed. Suppose that every node then loses `data` before h's certificate is in any `votes/recent`, and one signer of h loses its votes too. The lagging signer refuses h, which may then lack a quorum. Twenty tries did not bring that about. The guard now signs a passed height above the lowest that it remembers, since it knows that it signed nothing there. So that it does know, it keeps the mark before a window that has a gap. The whole stop was never shown: only the guard's refusal was, by its unit test.

**A false alarm** was seen once, after every node had lost `data` and one signer its votes: five nodes raised `heads_withheld`. Signers that are still rebuilding their chains probably count as lacking the anchored block. That was [traced and fixed later](bugs/wrong-alarms-after-a-loss.md).

## A full window is a queue

Our first run on real processes had too few cores for 20 blocks a second: 7 signers and 8 other nodes on four. The window stayed full, so every payment waited behind 16 blocks, and gateways' complaints ended 11 turns in 20 s. One height at a time had slowed down by itself.

- **A narrower window** cannot tell queueing from distance.
- **A limit on blocks in flight that adapts,** as in TCP Vegas, would have the producer fall silent with room in the window, and signers take that for a failure.
- **Chosen: space the blocks out** by a sixth of the time by which they exceed the least that a block has lately taken (`congestion.go`). Heads keep coming, and signers work out the same allowance.

In simulated time, with an interval of 100 ms and a signer that needs 150 ms for each block, the tip's age falls from 2,355 ms to 445. The least time drifts up by 1 ms a second, so an overload of many minutes with no break fills the window again.
- **Slow blocks with a long slack.** At first 2 s blocks with a slack of 10 s had a window of five. When every signer's syncs took 3 s, those blocks queued behind one another, and turns timed out. The drill's p99 was 54 s against its limit of 42. Sharing syncs brought that to 27 to 44 s, from run to run. With a window of one it was 26.6 s in 16 runs of 16, so an interval of 2 s or more has no window. `TestInSimulatedTimeASlowQuorumCostsTheProducerNoTurn` plays syncs of 300 ms under a window: no hand-off, and a p99 of 3.4 s, which is eleven syncs.

## Deleted

`quick.go`, `height.go`, `m.early`, `Seal.Ahead`, the builder's second seal, and the timing of elections by the decision. Quick networks of versions 1 to 3 lose proposing ahead, and go at the pace of their votes until they switch.

## Promises and tests that changed

Three promises were replaced, since the window that halves the wait cannot keep their old words.

- E7 said: "A signer's vote and its block are on its disk before the vote is sent". A pledge no longer waits for its block. A confirmed block is on as many disks as before, since the lock does wait.
- D68 said: "A signer that lost its votes sits out until one block is signed without it, and then votes again by itself." That holds at the default pace. With a window it is up to 31 blocks, which is under twice the slack.
- E202 said "checked within three" graces. It now says "pledged", which is what was enforced.
- Three tests of a signer that is held to a block which has not come now pin version 3. `TestAnAnswerCountsOnlyOnceTheBlockOfItsLockHasCome` has version 4's rule for one of them. A second reading found the other two with no twin, and added `TestInAWindowAResumedSignerForgetsNoBlock...` and `TestInAWindowALockThatIsServedAfterTheStartHoldsNobody`.
- So do two tests of whole nodes that give up such a lock. One has a twin for version 4. `TestALiarWithALostLockCannotTurnRestartsIntoAColdStart` has none: the nearest, `TestALiarCannotHoldSignersForEverToAPledgedBlockThatIsLost`, plays neither the dead gateway nor the restarts in turn.
- The test of a power cut checks the block's copies at the lock and the signature, and no longer at the pledge. A signature now waits for three syncs in a row, where the test demanded four.
- A confirmed block needed its parent's certificate beside a quorum's votes. The test now asks for the confirmed block itself there, and a certificate within one window. It does not look for the ancestors between them. Only a unit test does, `TestALockHasItsWholeBranchSavedAndEveryCertificateBelowItsWindow`.
- The rules' test rig required the saved record to hold the very vote that is sent. It now takes a saved vote for a descendant in the same turn, and a saved turn that is no earlier.

[Elections](elections-with-no-gap.md) has the figures.
