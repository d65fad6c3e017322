# The last balances give up blocks that a signer with damaged snapshots holds

- **Found by** a model that tested the fixes of archives and last balances, and wrote none of them.
- **How it shows:** The signer's disk has the blocks after a bucket's end, and the command advises giving them up. `--bucket` on that signer recovers them.
- **Cause:** A signer replays nothing without `--bucket`, and operators are sent to the highest tip.
- **Open.** There was no time to try a fix. The command could name each tip whose certified height is above its height.
- **Test:** `make open-bugs BUG=keepers-1`.
