# Giving up one bucket also gives up another's later payments

- **Found by** a model that tested the fixes of archives and last balances, and wrote none of them.
- **How it shows:** One bucket is gone, so the command advises `--give-up-after`. That also leaves out the final payments in another bucket, which has an old hole.
- **Cause:** `checkBuckets` returns only its first complaint, and `--give-up-after` waives them all.
- **Open.** There was no time to try a fix. It could first name every bucket that goes further.
- **Test:** `make open-bugs BUG=keepers-5`.
