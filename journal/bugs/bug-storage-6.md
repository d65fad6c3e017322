# Signers whose disks had filled could not start again

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A bucket failed until the signers' disks were full. Once it was mended, each signer still died of its first write, before it had asked a gateway.

**Cause.** A signer wrote until the disk refused, and kept no room to run in.

**Fix.** A signer keeps a reserve (`chain.Room`). Within it, it stays up, raises `disk_full`, asks the gateways four times a second, and votes only on a block with an
approved change. So dead gateways can be unlisted however full the disks are. With half the reserve gone it stores no more blocks, and stays behind. Once the others have archived beyond its tip, it
takes a snapshot, and so sees that change. It may then prune with one snapshot. A small file, `spare`, is deleted at a start on a disk that something else has filled.
A signer that waits for gateways logs that at once, and the doctor warns 30 days ahead.

**Tests.** `TestSignersThatADeadGatewayHasFilledCanStillUnlistIt`, `TestASignerWithNoRoomWaitsUntilTheOthersArchiveAgain`, `TestASignerKeepsASpareFileToStartOnAFullDisk`.

**Three flaws in that fix** showed with four signers whose disks filled at different times.

- Those that filled first were far behind when blocks stopped, so the change needed every one of the rest, and one dead signer made the stop permanent.
  A signer now spends the second half of its reserve to catch up, by a snapshot and the blocks after it, while a change of gateways waits. The reserve grew from 256 MiB to hold those.
  `TestASignerThatFilledFirstStillHelpsToUnlistADeadGateway`.
- A block that a quorum had pledged had to come before the change, and a full signer that lacked it refused it. It now votes on any block while such a change waits.
  `TestAPledgedBlockDoesNotKeepAFullSignerFromUnlistingADeadGateway`.
- Full signers went on opening turns, and each turn left one more block on the disk of every gateway, producer and other signer. They now ask for no turn until they hold an approved change.
  `TestSignersThatAreFullFillNoOtherNodesDisk`.

**Three more** were ways in which the reserve was not enough.

- The blocks since the last snapshot might not fit in it. A full signer now checks and executes them, and saves only their heads (`Chain.CommitUnsaved`). They become a gap, as after a snapshot, and it fetches
  them once it has room. A restart takes it back to before them. `TestASignerWhoseReserveCannotHoldWhatItMissedStillHelpsToUnlistADeadGateway`, `TestWhatAFullSignerPassedUnsavedIsNeitherClaimedNorGivenUp`.
- A signer that had missed an earlier switch could not check the approvals of the next. It now checks new heads in memory while it stays behind, and catches up after each switch.
  At first it stopped at the switch, and on real processes `settings approve` then refused, since a signer notes its epoch only while it is level with the anchors. It now goes on that far.
  `TestASignerThatFilledBeforeAnEarlierSwitchStillHelpsToUnlistADeadGateway`, `TestAFullSignerCatchesUpWithTheAnchorsAfterASwitchAndThenStaysBehind`.
- Its copy of the base chain went on growing, until the signer died of it at each start. New base blocks now wait in memory until there is room. Beyond 512 MiB it reads no more of them, stays up, and still
  drops blocks once the gateways are back. `TestAFullSignersReserveOutlastsAnyGrowthOfTheBaseChain`, `TestWithNoRoomNewBlocksWaitInMemoryUpToABound`.

**Cost.** [1.7 GiB](bug-storage-reserve-grew-at-a-switch.md) of each signer's disk are not used for payments, and a full signer may use 512 MiB more memory.
On real processes with full disks, blocks flowed again 9 s after `settings submit` began.

**A signer that had long been full** needed every head since its tip, and those outgrew the reserve in two weeks. We had thought that it could skip them only if [the shortcut](../shortcut.md) learnt to keep a disk's old blocks.
That was wrong: the shortcut never touches them. A full signer that must catch up now has its deep anchors judged again by their links, and saves only the last 20,000 heads or so.
The first try failed all the same, since the filler of gaps then fetched every skipped head, whatever the room. It now waits for room, as it did for bodies. `TestASignerThatHasLongBeenFullSkipsOldHeadsToHelpUnlistADeadGateway`.

**Still open.** To vote, a signer needs the base chain, which grows without end. That takes five years to fill its memory, or a day if a stranger fills every base block with signed junk.
The links that it saves for anchors also go on growing, by roughly 60 MB a year. And it can skip only heads that lie below an anchor and a mandate, so two weeks of blocks without either still use the reserve up.
The signers that filled last have missed nothing, and they have over 70% of the weight, so these limits matter only if some of those are down too.
`TestASignerWhoseReserveCannotHoldTheHeadsThatItMissedStillHelpsToUnlistADeadGateway`, which has no anchors, is marked as expected to fail.
`TestASignerWhoseMemoryCannotHoldTheBaseChainStillHelpsToUnlistADeadGateway` lowers the 512 MiB to 1,000 bytes and restarts the signer. It passes now that a signer can restart beside active ones without the base chain. Without the restart it passed in ten runs of ten, so no test shows that limit.

Two shorter cures were weighed, and neither was built. To keep missed heads in memory, as base blocks are kept, would only move the limit: 512 MiB of heads is three weeks more.
To let a signer vote without having read the base chain would end that limit, but that reading is what tells it whether [the signers have retired meanwhile](bug-finality-1.md).
A safe cure for that limit must drop old base blocks from the signer's copy.
