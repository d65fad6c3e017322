# `admit --wait final` succeeded for an admission that was only confirmed

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** The first run gave up waiting. The second said "1 of 1 done" at once, and exited with 0.
- **Cause:** `admit` leaves out the accounts that can send, by a proof that is only confirmed, and nothing waited for those.
- **Fix:** It waits until the blocks of those proofs have the status. To admit them all again would have been simpler, but would cost a nightly list a fee for every customer.
- **Test:** `TestAdmitWaitsForTheStatusOfThoseWhoCanSendAlready`.
- **Cost:** With `--wait final` it takes as long for an old customer as for a new one.
