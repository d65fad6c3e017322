# bucket verify never looked at a guest's history

**backups-5. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** A guest had archived up to block 447, and had lost a segment. With its config, the command said that the bucket was whole to block 130.

**Cause.** Only a running archive laid the guest's folder over the bucket.

**Fix.** `Backup.SeeAs` does so for `verify`, `set-aside` and `last-balances`. With no config, `verify` checks each guest's view. The overlay now covers sizes and deletes too.

**Tests.** `TestVerifyAndSetAsideSeeWhatAGuestHasWritten`.
