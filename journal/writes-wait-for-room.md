# A signer's writes wait for room

**The problem.** A full signer is to keep running. But another program can take its reserve after any check, and the signer writes heads, bodies, copies, votes, the base chain, the final height and more. Testers saw it exit on the heads and on the final height.

| Option | Why not, or why |
|---|---|
| Try again in `commit` | It mends one write of many, and a log that has failed once takes no more. |
| Make the reserve a real file | 1.7 GiB for good, and whoever fills the disk takes it as soon as it is freed. |
| Restart the node inside its process | It would replay its blocks and come back as after a crash, each time that the disk is touched. |
| **Wait in the file system's wrapper** | Chosen. No caller sees the error, so none can forget it. To the rest of the node it is a slow disk, which is well tested. |

Package `patient` tries a create, write, rename, link or removal again every 50 ms. Meanwhile the signer raises `disk_full`, and is not called stuck. It stops cleanly if told to.

Two things do not wait:

- **A snapshot,** since it may itself hold the last of the room. The signer deletes its part, and takes or fetches a later one.
- **A sync that fails.** Nobody knows what it lost, so the node stops, and its next start writes the file again. ext4 and XFS refuse the write, and not the sync.

**A wrong guess.** At first a disk that said it had room, and refused for a second, counted as broken, and stopped the signer. But that is how a disk looks that is out of inodes, or of a file system's own room for metadata. So `ENOSPC` now always waits.
`TestASignerOutlastsADiskThatFillsBeforeAnyOfItsWrites` plays such a disk, and the drill `corrupt` now demands that its signers go on in the same process, where it demanded that they stop.
We did not restart the node inside its process after a sync that finds no room: a supervisor does just that, and the node can raise no alarm while it cannot open.

**Cost.** None on a disk with room. While the write of a block of over 32 KiB waits, the signer cannot drop old blocks either. If that is the only room to be had, it needs a restart.
