# An object that an S3 server could not read was never mended

**Found by** a tester of the connectors, who flipped one bit in SeaweedFS's volume file.

**How it showed.** The server answered every read of that object with 500, after 13 s. If the object was the newest manifest, a gateway that
restarted was never ready and archived nothing more, so signers stopped pruning. An older segment stayed `unavailable`, with no alarm, though a peer had a copy.

**Cause.** Only an object that was missing or had wrong bytes counted as damaged. [storage-8](bug-storage-8.md) had added unreadable files, but only for folders.
Readers also give up after 10 s at most, so none heard the server's answer.

**Fix.** A read that fails is tried again in the background, with a minute more. The object counts as missing once the server has kept answering 500 for 20 s,
and after each answer has taken a small object, `probe`, and given it back. A timeout, a 503 or a bucket that takes no writes never counts, so a slow or
dead bucket is not taken for a damaged one. The object is still tried while it counts as missing, and is used again if it comes back.

**Limits.** On SeaweedFS the verdict takes about a minute. A server that loses some of its disks for that long has those segments written again, which does no harm.
A server that hangs on one object for ever, or cuts its reply short, cannot be told from a slow one, and is only tried again. That stays open: `TestAnObjectOnWhichAServerHangsForEverIsMended` is expected to fail.

**Test.** `TestAnObjectThatAServerCannotReadIsMended`, `TestASlowOrFailingBucketIsNotDamaged` and `TestAnObjectThatCanBeReadAgainIsNoLongerLost`.

**A flaw of that fix,** found by a second tester: every range of such an object counted as missing, so one bad byte took its sound blocks away too. Other ranges are now really read: `TestTheSoundPartOfAnObjectThatCountsAsLostIsStillRead`.
