# With no snapshot left, no node replayed from the buckets

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** Every node lost its snapshots' keys. All stayed at height 0, though they had the opening balances, and both buckets had the old blocks.
- **Cause:** A replay took heads and blocks only from peers, and no peer served what it had not committed. On an old chain a node did not even try, and waited for a snapshot.
- **Fix:** Once its peers have denied having them, a node takes heads and blocks from its own disk and bucket, and checks them as it would a peer's. A gateway that is far behind stops waiting for a snapshot if it reaches a quorum of the signers, and no peer claims a recent block. The other nodes then take its snapshot.
- **Test:** `TestWithNoSnapshotLeftAKeeperReplaysItsBucket`. On real processes, a chain of 5,220 blocks with `trace_blocks = 20` came back too.
- **Cost:** That gateway needs a disk for all history, since it drops nothing until it has reached its bucket's end. A peer that falsely claims a recent block keeps it waiting, and no replay can cross a hole.
