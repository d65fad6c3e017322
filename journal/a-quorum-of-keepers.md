# A quorum of keepers

**The problem.** Signers dropped a block only once [every keeper had it](keepers.md), so one dead keeper stopped all payments when their disks were full. With 96 MiB disks and 2,000 transfers a second, that took 260 s. The same dead keeper stopped old histories at a gateway with no history.

**Chosen.** Safety from liars needs a number of copies, and not particular keepers. The setting `copies` names that number, and any that many keepers include an honest one while fewer lie. The other keepers are spares.

| Option | Why not |
|---|---|
| Drop a dead keeper after a timeout | Liars could cut off the honest keepers one by one. |
| Erasure-coded history on the signers | The shares grow for ever, must be dealt again at each switch, and cannot be searched. |
| Drop as soon as `copies` keepers have a block | Signers usually have the room. To wait a day, or for half of the disk, gives a keeper that only restarts more sources, and gives most blocks every bucket. |
| Give every network that switches to version 4 a majority | That would lower its tolerance of liars unasked. Only a new network gets it by default. |

A disk that is half full also stops waiting for finality. That is one rule for every role, in `dropBodies`. The first plan let each role drop unfinal blocks on its own grounds, which needed a second kind of release and gained nothing.

## Audits

With spares, a keeper's false claim can cost a copy that nobody misses. So each signer asks each keeper for one run a minute, from the bucket. The reply carries the header, since most signers keep only the hashes of old blocks.
A keeper that has failed is asked for the same run until it gives it. Otherwise a bucket that lacks one block in ten would be forgiven at the next question. A block that its operator has given up passes, or a block that nobody has would stop the signers for good.
Audits run only where `copies` is set. Elsewhere a failed audit would stop a network that goes on today.

## What went wrong

- The warning of a filling disk counted only final blocks as held for the keepers. Once a stalled base chain was no cause any more, a signer that a dead keeper had filled gave no cause at all. The test of full signers found that.
- The first draft silenced that warning whenever enough keepers were ahead of the slowest. One dead keeper and one that was stuck would then have filled disks in silence. It now counts from the height that enough keepers have.
- A list of transfers went only as far as the keeper that had looked least, so one spare that lagged would have stopped histories. It now goes as far as `copies` keepers have looked.

## Measured

These are single runs on real processes, with ten signers on 96 MiB disks, 250 ms blocks and 2,000 plain transfers a second. One keeper of three is killed at the start.

| Rules | Result |
|---|---|
| Before | Blocks stopped after 260 s |
| Version 4, as a new network has it | No gap over 2.0 s in 480 s, and a signer used at most 49 MiB |
| The same, but the payments have refs | Blocks stopped after 318 s, and the keeper's return did not bring them back in 120 s |

The audits were suspected of that stop, wrongly. A second run with refs wrote no snapshot in its first 426 blocks. Each ref in the window counts as an account in the schedule of snapshots, so those come 128 s apart, and a body is dropped only below two of them. At this rate that is more than such a disk holds, whatever the keepers do. No run with refs and every keeper alive was made to confirm it. It has since been [mended](bugs/refs-fill-a-small-disk.md).

## Not deleted

`CommitUnsaved`, the base blocks that a full signer keeps in memory, and `catchup/room.go` let a full signer catch up in order to unlist a keeper. They were to go. But versions 1 to 3 have no spares, and nor has a version 4 network with two keepers or no `copies`, so all of them still need that way out. They can go once a release demands a spare.

`TestOneDeadKeeperStopsNoHistory`, which had two keepers and was expected to fail, is replaced by `TestOneDeadKeeperOfThreeStopsNoHistory`. With two keepers the stop is right, and `TestNoKeeperCanLeaveATransferOutOfAHistoryWhileOneIsHonest` requires it.

## Promises that were reworded

Each says what it did unless the settings name `copies`, and then a dead keeper stops nothing. The old words of D85 went further than the product, since every keeper had to answer.

| Promise | Old words |
|---|---|
| D84 | From rule version 2, signers drop a block only when every keeper has it, in at least two buckets. A dead gateway that is no keeper fills no disk. |
| D85 | A gateway with no history serves old receipts and histories, while one keeper is honest. |
| E22 | A gateway with `--history none` never denies a transfer on others' word, and says `unavailable` for an old history, statement or bundle unless every keeper answers. |
