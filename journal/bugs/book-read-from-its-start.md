# A wallet whose book was far behind read it from the start in every call

- **Found by** writing the scene of [clients-7](bug-72e50e95-clients-7.md) for rule version 4.
- **How it showed:** Another machine had paid in 384 blocks. Through a gateway that took 1 s for each request, six calls of 5.5 s paid nothing.
- **Cause:** A wallet keeps the receipts that it has read, but went on from the last only if it had 4,096, which is one full reply. A reply also ends at 64 blocks. So an account with one payment in each block needed 64 requests within one deadline before anything counted.
- **Fix:** It goes on from 64 receipts, in Go and TypeScript. The count of nonces still shows whether that skipped any.
- **Test:** `TestTheReadingOfABookGoesOnFromWhereItsDeadlineEndedIt`, and "goes on reading its book" in `refs.test.ts`.
- **Cost:** One more request, when a wallet has made 64 payments since its checkpoint and another machine has paid meanwhile.

## With a payment of its own above the gap

- **Found by** a model that wrote none of that fix, on real processes. Another machine had paid in 640 blocks, the gateway was 400 ms away, and each call had 5.5 s and a new process. Go then paid in its third call, and TypeScript in its fifth. But if the wallet first made a payment with no ref, eight calls paid no named ref, and neither book grew.
- **Cause:** Such a payment needs no book, and enters it above the gap. The wallet went on from that highest receipt, found its count short, and began again at the checkpoint.
- **Fix:** It falls back first to the highest claim whose count of transfers its receipts meet. That is only a hint, so the count still decides.
- **Not chosen:** saving how far a read has come. That is exact, but every kind of book would need a new field.
- **Since then,** in one run of that scene, Go paid in its third call and TypeScript in its tenth, and each call added to the book. An earlier run gave TypeScript only eight calls, which was too few. No ref was paid twice.
- **Test:** A second case in each of the two tests above.
- **What is left,** by reading: claims can be as old as the window. If the other machine used one claim for more blocks than a call can read, and a payment of the wallet's own lies above, it takes one longer call.
