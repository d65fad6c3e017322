# TypeScript could not read a block of over 64 MiB

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The settings allow 120 MiB, and such a reply was "too large".

**Cause.** One bound of 128 MiB of hex served all replies.

**Fix.** The bound grows with the count of transfers in the block's checked header: see [bug-clients-4.md](bug-clients-4.md).

**Test.** "the largest block that the settings allow can be read" in `replies.test.ts`.

**Cost.** Nothing.
