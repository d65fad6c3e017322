# A wait by id for a bulk transfer kept 124 kB, and was charged 1.5 kB

- **Id:** limits-4.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** 20,000 waits, which need no key, took a gateway to 2.6 GiB while it counted 29 MiB.
- **Cause:** The charge was worked out once, from the request, before the search had found the transfer and copied it.
- **Fix:** It is worked out again after each look at the chain, from what the wait then holds. That covers a wait for a receipt, and one for a pending transfer.
- **Test:** `TestAWaitByIDIsChargedForTheBulkTransferThatItFinds`.
- **Cost:** About 2,000 such waits now fill the memory for requests, and the rest are cut short.
