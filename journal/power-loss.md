# Making a kill lose unsynced writes

**The problem.** SIGKILL leaves the kernel's page cache intact, so a drill that only kills processes would pass
with every fsync removed. Tools that drop the cache need root.

**The choice.** `internal/lab/lossy` holds writes in the process until they are synced. Pebble's crashable
in-memory file system does that too, but it dies with the process, synced data and all. A test kills a real
Pebble on it, and finds every synced key and not the unsynced one.

A snapshot of 40 million accounts cannot wait in memory. Spilling to an unlinked file would double the writes, so
the oldest data is written back early, beyond 32 MiB a file, as a kernel would. A large file that is never synced
still loses its end.

**Not covered.** Creations, renames and removals survive at once, so a missing sync of a folder does not show in a
drill. Only tests on the in-memory file system catch that.
