# `Check` could take `final` back

**Found by** a tester of the clients, on real processes.

**How it showed.** A client polled `Check` for its payment, and was told `final`. That gateway was killed. The other had lost its base node, with most signers, and the next `Check` said `anchored`, in Go and in TypeScript.

**Cause.** `Check` shared its code with paying, which sends no read token, so that a false token can stop no payment.

**Fix.** `Check` sends the token, as `Receipt` and `Lookup` do. A wallet's `Cancel` still goes without.

A second tester showed the same for a transfer that had been paid at a higher fee, so that one's receipt is now fetched with the token too.

**Test.** `TestACheckOfATransferIsHeldToWhatTheClientHasSeen`, with its twin in `replies.test.ts`, and `TestACheckOfATransferThatWasPaidAtAnotherFeeIsHeldToWhatTheClientHasSeen`, with its twin in `client.test.ts`.

**Cost.** A false token now holds `Check` up, as it does other reads.
