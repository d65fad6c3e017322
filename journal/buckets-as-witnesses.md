# Buckets are witnesses in a cold start

**The problem.** With every disk rolled back and every bucket intact, a confirmed block was replaced. [The proof that no node could tell](bugs/bug-72e50e95-record-8.md) assumed that disks, clocks and the base chain are all that a node can read. Once buckets had a tail, that was no longer so.
A second problem pulls the other way: after a power cut, one dead member [stops the chain](cold-start.md) until operators act.

## Options

| Option | Verdict |
|---|---|
| `stop_waiting_after`, a timer | Deleted. It replaced a confirmed block beside one dead signer, when all images were of one moment. |
| Most keepers' buckets stand in for dead members, always | No. It loses a block that only the dead member has, which survives today. A right answer comes before time. |
| Buckets are one more witness, and stand in only by a setting | Chosen. |
| Sign only once buckets have the block | No. It would close the last second, but an outage of S3 would stop payments. |

The setting is the network's, and not each signer's. Signers with 30% who stop waiting carry the rest with them, so a line in their configs decided for everybody.

## What an unread bucket means

The first design had a gateway keep silent until it had listed its bucket. That needs no new frame, but one dead bucket would then stop every cold start, which it did not before. To give up on a bucket after a time reopens the loss, since S3 may well come back later than the machines.
So a gateway answers at once and says that its bucket is unread, and the asker counts: it needs half of the buckets, and gives the rest 20 s. That is a stop which is new: with most buckets down, a cold start waits for them or for operators.

The tail's certificate is unchecked, and may be of signers whom the gateway's old disk does not know. An answer that named it would fail at every asker, so a damaged tail would have stopped the chain. The gateway therefore checks it first, and calls the bucket unread until it can.

The reading travels in a frame of its own, which the last release ignores. Before rule version 4 a whole answer also goes in the old frame, so old signers gain the witness too.

## The model

`SearchBuckets` came first. It has three keepers, of which one may lie, and lets each disk and each tail have the last block or lack it. In 403,489 states by default, no block is lost that an honest disk has, or that more than half of the buckets have. In 427,937 with stand-ins, the only further loss is a block on a dead member's disk that reached under half of the buckets.
It finds the fork for each of four weaker rules: to vouch before listing, to wait for no bucket, to trust a bucket on the keeper's own disk, and to let one keeper stand in.
The first statement of the exception was too generous. It excused a block whose buckets went back with their disks, and so passed the third of those rules.

The model treats the signers that answer as one disk, so it does not show that images of different moments expose each other. That only makes the real rule safer than the model.

## Measured

These are single runs on real processes, with ten signers and three keepers on four busy cores.

| Scene | Before | Now |
|---|---|---|
| Every disk goes back past a payment, and every node starts | Replaced | The chain waits, and all ten signers know that they lost votes |
| The same beside one dead signer: images of one moment, images of three, and one gateway that remembers | Replaced in the first, with the timer | It waits in all three, and in the first with stand-ins too |
| A power cut under load, and everybody comes back | Two blocks in 3 to 4 s | 3.7 s |
| With stand-ins, 30% of the weight and one keeper stay dead | No block | Two blocks in 8.3 s |

## Deleted, and kept

The timer, its check in the config, and `TestASignerThatIsSetToStopWaitingCountsFromTheQuorumsAnswers` are gone. The key `stop_waiting_after` is still read and ignored, or a signer would fail to start in the middle of a rolling upgrade.
The guide's test that ended with that setting now requires that it ends no wait. The remedy "given up after the set time" left the node's test of power cuts, and `TestWithStandInsAColdStart...` takes its place.

The rule that an approved change excuses the gateways it unlists was to go too. It stays, because by default a dead gateway would again hold up the block that unlists it.

## What is left

A block that reached neither a surviving disk nor most buckets is lost, and no rule can know of it. `TestOldDisksOnEveryNodeReplaceNoConfirmedBlock` has no bucket, and is still expected to fail.
Two keepers that share one bucket count twice as stand-ins. `submit` refuses keepers that all share one.
