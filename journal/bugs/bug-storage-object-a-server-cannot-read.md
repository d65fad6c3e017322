# An object that an S3 server could not read was never mended

**Found by** a tester of the connectors, who flipped one bit in SeaweedFS's volume file.

**How it showed.** The server answered every read of that object with 500, after 13 s. If the object was the newest manifest, a gateway that
restarted was never ready and archived nothing more, so signers stopped pruning. An older segment stayed `unavailable`, with no alarm, though a peer had a copy.

**Cause.** Only an object that was missing or had wrong bytes counted as damaged. [storage-8](bug-storage-8.md) had added unreadable files, but only for folders.
Readers also give up after 10 s at most, so none heard the server's answer.

**Fix.** A read that fails is tried again in the background, with a minute more. The object counts as missing once the server has kept answering 500 for 20 s,
and after each answer has taken a small object, `probe`, and given it back. A 503 or a bucket that takes no writes never counts, so a busy or
dead bucket is not taken for a damaged one. The object is still tried while it counts as missing, and is used again if it comes back.

**Limits.** On SeaweedFS the verdict takes about a minute. A server that loses some of its disks for that long has those segments written again, which does no harm.

**Test.** `TestAnObjectThatAServerCannotReadIsMended`, `TestASlowOrFailingBucketIsNotDamaged` and `TestAnObjectThatCanBeReadAgainIsNoLongerLost`.

**A flaw of that fix,** found by a second tester: every range of such an object counted as missing, so one bad byte took its sound blocks away too. Other ranges are now really read: `TestTheSoundPartOfAnObjectThatCountsAsLostIsStillRead`.

**A server that hangs on one object,** or cuts its reply short, was at first only tried again, because a probe of one byte cannot tell it from a server that is too slow for large reads.
A probe of the same size can. Such an object now counts as missing once its reads have stalled for five minutes, the small probe has worked after each, and the server then gives back the same range
of a new object of random bytes, with a minute less to do it in. The large probe is written only at the end of those five minutes, so it adds little to a slow bucket's load.

A server that is slow only for old objects, as one that recalls them from tape, passes that test too. It has those segments written again from checked copies, and an object that comes back is used again.
A file that hangs in a folder is still only tried when it is needed: each such read keeps a thread, and 1,024 of them stop the bucket. This was tested on a simulated server only.
`TestAnObjectOnWhichAServerHangsForEverIsMended`, `TestABucketThatIsTooSlowForLargeReadsIsNotDamaged`.
