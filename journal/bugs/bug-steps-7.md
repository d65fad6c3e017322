# A replica that had been paused gave a held-back order's funds to a later one

steps-7. Found by a model that tested the fix and wrote none of it.

**How it showed.** One of two replicas was paused for 2 s, while the other paid a large order. Of the next two payments, the earlier was held back, and the later got the funds.

**Cause.** A remembered balance may let a payment go. That of the paused replica seemed to cover both the claim and the later order.

**Fix.** A call that has claims takes a new proof, and so does `CheckCloses`.

**Cost.** One read of the account for each batch that follows a held-back order. In an outage such a batch is not signed until a proof comes, and later batches wait for it.

**Test.** `TestABalanceThatIsOutOfDateLetsNoOrderTakeTheFundsOfOneThatIsHeldBack`.
