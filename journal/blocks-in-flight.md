# Many blocks in flight

**The problem.** With [quick blocks](quick-blocks.md), one block could be sealed ahead of the one being signed, by an exception in the builder. Other nodes executed nothing until its parent was committed. A window of 16 heights needs every layer under the rules to work on unsigned parents.

Figures are from one busy core unless they say otherwise, so only their ratios mean much.

## Drafts on drafts

A block needs three things of its uncommitted ancestors: accounts, the stubs of refs, and the nodes of the state tree.

| Option | Verdict |
|---|---|
| Take over the parent's changes and hash them again (before) | The cost grows with depth: 17 times at 16. |
| Apply each block at once, and keep a log to undo it | Every read and proof at the signed tip would go through that log, and the state could no longer be trusted to hold only signed blocks. Not built. |
| A second copy of the state | Twice the memory. Not built. |
| One shared table of uncommitted nodes | A dozen insertions and deletions for each changed account, and it follows only one branch. Not built. |
| **A persistent tree of patches** | Chosen. Each changed node says where the newest version of each child is. It never changes, so rivals cost nothing extra. |

For accounts and stubs, the first version searched each ancestor's table in turn. That was guessed to cost 150 ns a transfer at depth 16, and cost 2,600: the tables of 16 blocks do not fit the cache. So layers share a *sieve*, with one bit for each in the mask of each hash. A new sieve begins every 32 blocks, so nothing is cleared or copied. A block whose parent is committed uses none.

`BenchmarkStack` has 2 million accounts, and transfers with refs whose senders all differ. These are µs for a transfer.

| Block | Depth | Execution, with no sieve | With it | Root, with the sieve's upkeep |
|---|---|---|---|---|
| 1,500 | 0 | 1.35 | 1.04 | 2.5 |
| 1,500 | 4 | 1.64 | 1.09 | 3.4 |
| 1,500 | 16 | 3.99 | 1.26 | 4.3 |
| 25,000 | 0 | 1.15 | 1.05 | 1.9 |
| 25,000 | 4 | 1.77 | 1.32 | 3.0 |
| 25,000 | 16 | 3.80 | 1.72 | 3.7 |

The two rows at depth 0 ran the same code, and show the noise. The number of steps no longer depends on depth. What still rises is cache misses, since more of a leaf's neighbours lie in ancestors, and that ends when all do. The root runs on every core.

## The chain, the builder and the assemblies

- Held blocks are a tree. A block can be built on as soon as it is checked, and counts as held once it is on disk. The log saves in order, so that covers its ancestors.
- Blocks that come during a sync share the next, and so do certificates. Sixteen of either take two syncs, where they took sixteen.
- A stream does not name its parent, so an assembly guesses until the proposal comes. A draft used to be taken if its height and root were right. With guesses, a producer could have given the root that a wrong guess leads to, so the draft's parent is checked too.
- An invalid block is on disk too, since it is written while it is checked. At first every look for a parent went to the disk, so each chunk of a child had that block executed again. Only a call that holds a block looks there now.
- The root is hashed beside the last signatures, and not after them.
- Only half of the cores checked blocks above the next. With a window that is every block, so the limit now holds only for a window of one.
- The producer's flow control looked at one sealed block, and would have allowed 16 times as much. It now adds up what is unchecked in all. It measures its pace over a quarter of a second, since quick blocks are committed in bursts.

**Deleted:** `FinishAhead`, the builder's block that was sealed and not yet held, `HistoryAfter`, and the writer of `votes/locked-0` and `locked-1`.

## One log beside the votes

A signer wrote each block three times: to its chain, to a file of locked blocks, and once it was signed to `votes/recent`. Two files in turn cannot hold a lock's 15 ancestors. So the block goes to `votes/recent` as it arrives, and its certificate goes along with a later block. That is two copies in place of three, and three syncs in place of four, besides those of the votes.

Certificates were first to be filed under their own heights. Those lie in an older file for half of the time, and each such write costs three more syncs. They are filed at the end instead.

A lock need not wait for the certificates of the window below it, since signers can sign those blocks again. At first it waited for more of them, and for the newest write in place of the one that had them, and each new file cost a sync of the folder in a row. With syncs of 3 s that gave a p99 of 30 to 51 s. Syncing the folder beside the file gave 33 to 41 s in six runs, and waiting for no more than that window 27 to 38 s in twelve. `last-balances` therefore counts every ancestor of a signed block, and not just its parent.

| Fewer syncs still | Why not |
|---|---|
| A signer does not sync its heads | After a power cut every signer's tip could fall further below its last signature than the guard signs again, and a full signer has no copy in `recent`. It would spare 0.3 ms of processor, and no waiting. |
| The chain's bodies are the only copy | A lock would not outlive the folder `data`, which operators are told that they may delete. |
| A gateway answers before its head is synced | A confirmation would not survive that gateway's restart. |

## What a block costs, however small

| Cost | Before | After |
|---|---|---|
| The root of a block of one ref, with 4,096 blocks in the window | 415 µs, 387 KB of garbage | 148 µs, 9 KB |
| Writing 1,500 transfers to one log, without the kernel | 260 µs, 969 KB of garbage | 180 µs, 2 KB |
| The top of the state tree | A hash for each 65,536 accounts | One for each changed node, and a copy |
| Every 1,024th commit, after a year at 50 ms | 100 ms, to copy the history's upper nodes | 7 µs |
| The checkpoint, after that year | 39 MB, as often as every 3.2 s | Every 100 s |

The 148 µs are nearly all SHA-256 over the window's runs. A running hash would take 1 µs, but changes the formats for 2% of a signer's work on a block.

## On real processes

Three runs of each, in turn, on 32 cores without IFMA, with no audit. Both sides have everything above but the reused buffers, so this is what the window's rules gain on top. Other tenants took much of the processor in one run of the window, and in two without it.

| Load | One height at a time | A window |
|---|---|---|
| 300,000 a second offered to 4 signers with 100 ms blocks: carried | 133,000, 147,000, 94,000 | 167,000, 78,000, 174,000 |
| 30,000 a second, 30 signers, five regions, `--quick`: p99 | 7.1, 14.7, 12.8 s | 4.0, 24.8, 1.9 s |

Neither is limited by the chain. In the first, two gateways use 15 cores, mostly beside payments that time out and come again, while each signer uses under two. In the second the machine is full: signers take 21 µs a transfer, which is 19 cores, and each of five gateways 49 µs. That was before votes and frames were made cheaper. No run compared the ceiling with that of 2 s blocks on a quiet machine, and one pair on four busy cores had quick blocks well below it.

**The roofline of this part.** A transfer needs about 1 µs to execute, 2 µs for the root and 0.25 µs for two copies on disk, and up to 2 µs more at depth. In a signer's profile those are a fifth, beside a third for BLS and a fifth for signatures with IFMA. Execution alone must run in order, which allows over 500,000 a second.

## A year of 20 blocks a second

That is 631 million blocks. These are calculated from the formats, without transfers.

| Where | What | In a year |
|---|---|---|
| The heaviest signers | Heads, at 570 bytes | 360 GB, in 616,000 files |
| Every other disk | Hashes | 20 GB, and 570 MB of heads |
| Every node's memory and checkpoint | The history's upper nodes | 39 MB |
| Each bucket | Manifests, with the heads | 350 GB, in 9.9 million segments |
| Each keeper's memory | The catalog of segments | 1.4 GB |

An empty node's wait does not depend on the number of blocks, but for the checkpoint: it follows links between anchors, fetches a snapshot, and replays at most 4,000 blocks. `BenchmarkAYearOfQuickBlocks` writes that checkpoint in 0.3 s, and reads it in 0.2 s. The node then fetches the 20 GB of hashes while it votes, and a heavy signer all the heads, at 640 a second: eleven days for each year. No network of that age was run.

**An idle network still writes 20 blocks a second.** Pockets' deadlines, `valid_until` and the window of refs all count heights, so blocks that came only on demand would stretch each without bound.

**The worst that is left** is the keepers' catalog, and the heavy signers' heads. Both need segments to grow with the pace, which changes the buckets' layout.

## Tests that were replaced

| Old | New |
|---|---|
| `TestBlocksThatAreSealedAheadAreValidAndComeAgainUnchanged` | `TestAWindowOfBlocksIsSealedWithNoneSignedAndEachIsValid`, at depth 16. No block is ordered twice now. |
| `TestNoSwitchIsSealedAheadOrLeftOutForThat` | `TestASwitchWaitsForASignedParentAndIsNotLeftOutForThat`. The order is now answered with a plain block, where it was ignored. |
| The two tests of `FinishAhead` | `TestStackedDraftsHaveTheRootsOfBlocksThatAreCommittedInTurn`, `TestADraftKeepsNoBlockAlive...`, and the two models at any depth |
| The tests of package `locked` | `TestALockHasItsWholeBranchSaved...`, which cuts the power after every lock, and `TestRivalsAreCopiedOnlyAFewTimes...`. A log overwrites nothing. |
| `TestASignerThatCannotCopyALockedBlockLeavesNoPartOfIt...` | `...KeepsTheLastCopy...`. A torn record now stays in the log, and room is checked beforehand. A disk that fills between that check and the write stops the signer, where a copy that was only begun ahead used to be tried again. |
| `TestNoBlockIsConfirmedBeforeAQuorumHasItsParentBesideTheVotes` | `...HasItAndAllButAWindowOfCertificates...`. With a window of one it asks the same, and the block itself too. With a wider one no signer can have the parent's certificate, and `TestNothingConfirmedIsLostWhenEveryNodeLosesItsData...` shows that none is needed. |
