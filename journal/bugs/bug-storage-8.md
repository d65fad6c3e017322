# A file that could not be read was not taken for damage

**Found by** a reviewer of commit 59b8f94.

**How it showed.** One file of a folder bucket gave EIO. Archiving or pruning then stopped for good, or the file was never mended.

**Cause.** Only missing or wrong bytes counted as damage.

**Fix.** In a folder, a file that gives EIO or EBADMSG ends early. That is damage, so the object is made again.

**Test.** `TestAnUnreadableObjectIsDamage`.

**Cost.** A mount that gives EIO for a while makes the gateway check again what it read in that time.
