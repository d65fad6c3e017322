# A wallet whose book was far behind read it from the start in every call

- **Found by** writing the scene of [clients-7](bug-72e50e95-clients-7.md) for rule version 4.
- **How it showed:** Another machine had paid in 384 blocks. Through a gateway that took 1 s for each request, six calls of 5.5 s paid nothing.
- **Cause:** A wallet keeps the receipts that it has read, but went on from the last only if it had 4,096, which is one full reply. A reply also ends at 64 blocks. So an account with one payment in each block needed 64 requests within one deadline before anything counted.
- **Fix:** It goes on from 64 receipts, in Go and TypeScript. The count of nonces still shows whether that skipped any.
- **Test:** `TestTheReadingOfABookGoesOnFromWhereItsDeadlineEndedIt`, and "goes on reading its book" in `refs.test.ts`.
- **Cost:** One more request, when a wallet has made 64 payments since its checkpoint and another machine has paid meanwhile.
- **What is left,** by reading: a wallet goes on from its highest receipt. If that is one of its own recent payments, and so lies above the gap, it reads the gap from the start again.
