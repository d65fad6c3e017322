# Signers whose disks had filled could not start again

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

A signer still cannot help if the blocks since the last snapshot do not fit in three eighths of its reserve, as on a small disk or far above the peak rate, or if it has missed
an earlier switch. It then counts as one that is down, until it is given more disk. That is still open, and no fix was built.
`TestASignerWhoseReserveCannotHoldWhatItMissedStillHelpsToUnlistADeadGateway` and `TestASignerThatFilledBeforeAnEarlierSwitchStillHelpsToUnlistADeadGateway` are marked as expected to fail.

**Cost.** 768 MiB and eight of the largest blocks of each signer's disk are not used for payments.
On real processes with full disks, blocks flowed again 9 s after `settings submit` began.

**Still open.** A signer's copy of the base chain grows meanwhile, and the signer stops if that uses up the reserve. By calculation that takes years at 100 MB a year, but about a day
if a stranger fills every base block with signed junk. No fix was built: a signer that stopped following the base chain could not vote on the change either, and a larger reserve only
puts it off. `TestAFullSignersReserveOutlastsAnyGrowthOfTheBaseChain` is marked as expected to fail.
