# After a refounding, an unfinished payment with no ref was called damaged

- **Found by** [the seeded test of wallets](../wallets-played-at-random.md), in most of its seeds (seeded-1).
- **How it showed:** `send` with no `--ref` ended pending, and the network was refounded. The same command then said that a whole file was damaged, and advised removing it to pay anew. The new network's history, to which it pointed, cannot show the old payment.
- **Cause:** The invented ref's checksum covers the chain's id, so it fails on the next network.
- **Fix:** A ref is also whole if the order's ending, which is a second file, names the same one. A run that was killed between those two writes has signed nothing, and still gets the old error.
- **Test:** `TestAnUnfinishedPaymentWithNoRefIsMadeOnceAfterARefounding`.
