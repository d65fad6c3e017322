# A bucket that the lab had frozen still answered

- **How it showed:** the drill `lost-gateways` once got `not_found` where it expects `unavailable`, 0.1 s after it had sent its S3 server `SIGSTOP`.
- **Was the answer wrong?** No. The id is in no block. The gateway's kept folder shows an index that begins at block 256, so the blocks below went to the archive. That caches only directories, so it says `not_found` only after it has read and checked a page of each run. The bucket must have answered.
- **Cause:** `kill` returns once it has woken one thread of the process. The others run on until that thread gets a processor, and the machine was oversleeping by up to 116 ms. This is inferred, since that server keeps no log of requests. A child that writes in a loop went on after `SIGSTOP` in 20 runs of 20.
- **Fix:** `child.Freeze` returns once the kernel reports the whole process stopped. The fault `pause`, the backup of a node's disk, which had slept for 10 ms, and the lab's PostgreSQL use it too. The drill is unchanged.
- **Test:** `TestAChildDoesNothingOnceItIsFrozen`.
