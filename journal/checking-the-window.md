# Checking the window of heights

Signers now vote on up to 16 heights at once, and pledge on the head. The model and the simulator were taught that by someone who did not write the rules, from their description, while they were being built.

## The model

`model.Window` has a tree of blocks, turns in any order, a tip for each signer, switch blocks, blocks that nobody serves, and signers that lose their disks. The network and the producers are the adversary, and liars with 39% have cast every vote.

The first form had every vote and signature as a step. With two heights and three turns it had not ended after about 15 million states. Three reductions brought that search to 527,000.

- A certificate's votes are cast together. A signer that will lose its disk still votes alone, since what it did before matters. A search with every order of votes checks the reduction, for two turns.
- Signatures are left out. A tip may move to any decided block, and a wiped signer learns only of the tip that it had. The model of one height shows that it learns that much.
- States that differ only in votes that can no longer count, or in which of two equal signers is which, are one.

| Search, with a window of two unless it says otherwise | States | Found |
|---|---|---|
| Two heights, three turns | 526,789 | Nothing |
| Two heights, four turns | 8,353,383 | Nothing |
| Two heights, two turns, every order of votes | 3,079,801 | Nothing |
| A window of three, two turns | 538,755 | Nothing |
| Four honest signers, and 30% lying | 1,057,395 | Nothing |
| A switch beside a rival branch, three turns | 4,045,450 | Nothing |
| A wipe, four heights, three turns | 2,691,901 | Nothing |
| Two wipes, two turns | 656,721 | Nothing |
| A wipe in a window of three, six heights, two turns | 6,744,712 | Nothing |
| Starts on old disks, with a liar's certificate of no block, and a bucket | 161,400 and 505,897 | Nothing |

Each of 14 weakened rules of voting gives a split, a stall or a conviction, and so does each of 6 weakened rules of starting. The tests name them.
It has no clocks. It has not searched three turns with two wipes, or with a wipe in a window wider than two.

### Sitting out one window is not enough

The rules first had a wiped signer sit out until H + W is signed, where W is the window, since it can have voted no higher. The model found a split.

1. In turn 2 signer S pledges for X, a block of turn 1 that is proposed again, at height H + W. It loses its disk. Those whom it asks are still in turn 1.
2. X is signed in turn 1. S votes again, and with B decides X's child Y, still in turn 1.
3. A slow signer enters turn 2 and pledges for X. With the old pledge of S, that is a certificate.
4. It is later than B's lock on Y, so in turn 3 it frees B to pledge for another child of X.

With one height at a time a certificate of X says nothing about Y. In a window it does. A wiped signer now sits out until H + 2W - 1, which is H + 1 for a window of one.

**A wrong guess.** We took the cure to rest on B's tip having passed X, so that the certificate frees nobody. The model found no split even when such a certificate does. The slow signer is needed to decide the block above X, and then will not pledge for X. So H + W + 1 would probably do. For a window of two that is the same height, and no wider one has been searched for three turns, so the longer wait stays. It costs a wiped signer 0.7 s at the quickest pace.

A wiped signer that stops sitting out at a switch block can pledge twice in one turn and height, once on the dead branch. That forks nothing, but convicts it. The rules now fence off the turns that its answers told of. A later turn that only liars knew of is still open.

## The simulator

A node now holds a tree of blocks, gets heads before bodies and children before parents, commits several in one write, and shares a write between the events that wait for it.
Its guard has a window of signatures, its votes have copies of the locked branch, and listed gateways may have buckets. The code for a block that is sealed ahead was deleted.

The oracle checks each vote: that it is saved, inside the window, on one chain within its turn, and not against a lock without a later certificate. A lock needs its branch on disk.
It also takes every block for which liars *could* make a lock certificate as decided, and requires one chain of those. Six planted bugs of the window were each found within 140 seeds of a family.
A seventh, that a lock on a dead branch binds, was not found in 1,200, and is left to the model and the rules' own tests.

| Found | Cause | Mended by |
|---|---|---|
| A restarted signer never became active among quick blocks | It aimed at its own newest signature. It signs while it catches up, and so that kept a few blocks ahead of its tip. | Aiming at the last signature from before it asked |
| Every node lost its data just after a window was anchored, and the chain stopped for good | The anchor has one block's certificate. Those below it were lost, and signers cast no vote below an anchor. | Repeating the signatures that the record already has |
| A signer that had lost its data told its operator to report a refusal by its guard | It asked for the ancestors of its last signature, some of which it had passed over while it caught up. | The guard tells that case apart |
| After a switch to slow blocks, the chain stopped for minutes | The switch block was 18 rungs old when it was signed. A signer had voted above it once, earlier still, and fenced off every turn up to its last. Each had to fail. | The record keeps the turn of those votes. A signer that is fenced out also says so, and a producer that needs it resigns at once. |

The second is rarer on real nodes, which copy certificates beside their votes a moment after they commit. A test on real nodes could not set the scene, and was dropped.

Seven other failures were the simulator's own: effects carried out in the wrong order, a guard's window taken from the wrong tip, a reformed liar that still withheld, a loss of all data after the only signer with copies had been switched off for good, and three checks that were too strict about a lagging signer. Each was traced to its cause before the check was changed.

## Tests that were changed

| Test | Change | Why it is as strict |
|---|---|---|
| `TestSignersGiveUpNoLockWhileItsTellerIsAway` | Pinned to rule version 3 | Under version 4 those signers never become active. A new test plays the same scene there, at two paces. |
| `TestAProducerCannotPutAnElectionOffByProposingAhead` | Now `…ByKeepingBlocksInFlight`, without the false early proposals | Nothing waits for early proposals any more. The producer still never hears of the base block, and the limit is the same. |
| `TestAnElectionAmongQuickBlocksComesSoonAndLeavesLittleGap` | Each of its 20 base blocks has a winner that does not lead | For a while a winner that led kept its turn, and then there was no election to time. The limits are the same. |
| `TestAProducerThatLosesABlockThatItProposedAheadProposesNoOther` | The producer restarts with two blocks in flight, and loses them | No seal is ordered twice now. The oracle still fails a second proposal. |
| `TestBlocksResumeWithinThreeSecondsOfAHealThatLeftASignerBehind`, an open bug | Replays its attack on 200 seeds | The saved seed lost its edge when the messages changed. |
| `TestASignerDoesNotVoteAgainWhereItVotedOnABranchThatASwitchLeftDead` | The signer must pledge from turn 2, and not from turn 4 | It voted on that branch in turn 1, and must still not pledge there. The test also has a record with no such vote left. |
| The oracle | A pledge under version 4 needs no valid block on disk, but for a switch | That is the new rule. The lock is held to it instead. |
| The bound on recovery | Longer by 2W - 2 intervals | A wiped signer sits that out. The calm now needs three windows of blocks, where it needed three blocks. |

## What was run

| Rules | Seeds | Failures |
|---|---|---|
| While the window was being built | About 35,000 | The first three above |
| The later commits that have the window, while the pacemaker was still changing | About 69,000 | The fence above, and the simulator's own last one |

About half of those seeds are of the window's family. The counts are sums over several commits, and no one commit has had 100,000.

The drills `reorg`, `equivocation`, `silent-producer` and `late-commit` are played in simulated time at both paces. Among quick blocks so are a partition of 30 s, a head with no body, and a successor that forks the window.
With a head that has no body, and a signer restarted in the same moment, the longest wait was 1.26 s. Quick blocks have not been drilled on real processes here.
