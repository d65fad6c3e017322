# last-balances left out what a guest had archived

**runbook-10. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** A partner's gateway had begun on a copy of a keeper's bucket, and only that bucket survived. The command stopped where the copy had been made, and offered `--give-up-after`.

**Cause.** `Backup` never looked under `guests/`. The advice also came before the check that says how far the chain is known to have gone.

**Fix.** The command reads each bucket once as it is, and once as each guest sees it. The advice names the highest block that is known. A running guest's `Backup` sees its own folder too, so it helps a restore.

**Tests.** `TestWhatAGuestHasArchivedInACopyCounts`, `TestVerifyAndSetAsideSeeWhatAGuestHasWritten`.
