# Telling a torn write from damage

**The problem.** A signer whose journal is damaged has lost its votes and must sit out. One whose last
save was torn by a power loss has lost nothing, because it sends no vote before the fsync returns. Taking
a tear for damage would stop a whole cluster after a power cut. Taking damage for a tear would hand back
an older journal as if it were the newest, and the signer could vote twice.

**Options.** Only the last was built.

- A log, or two alternating slots with one checksum each. A bad last record is either case, and nothing says which.
- Write a new file and rename it. Sound, but two fsyncs for each of a block's three votes.
- Two alternating pairs of slots, one checksum a slot. It works if the disk writes in order. A record spans up
  to 34 sectors, though, and a disk may keep any subset, which spoils both slots of the pair.
- The same pairs, with a checksum and the save's serial number **in every sector**. A tear then leaves
  positive proof, a sound sector with an older serial, which damage cannot forge. One fsync: 137 and
  229 µs for a 1 KiB record in two runs of `BenchmarkSave`, on a shared virtual disk.

**What failed.** The first version saved the value once more on opening, and thought that enough. The
property test, which tears saves at random, failed it: a sector cut in the middle stayed unsound on the
other side of the file, and a second power loss that cut its twin turned a tear into damage. Opening now
rewrites every sector. It then passed 20,000 histories with tears and 20,000 with damage on top.

**Copies.** The file records its own inode number and birth time. Restoring a backup as a new file changes
them; moving the folder within a file system does not. Copying old bytes over the existing file, or rolling
back a disk image, cannot be seen.

**The guard** has a file of its own. When a lost journal is replaced, a sound guard is kept, since all that it
remembers is true. The journal is replaced first: the other order could leave, after a crash, an untroubled
journal beside a blank guard.
