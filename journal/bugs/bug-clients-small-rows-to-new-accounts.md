# A payout with small second rows for new accounts paid one receiver in 4 s

**Found by** a tester of the clients, on real processes.

**How it showed.** The reserve was 100. A payout gave each of 50 new receivers 5,000, and then 99. After a minute 27 of its 100 rows were paid, and the account's next payment waited behind the rest.

**Cause.** A gateway refuses a payment below the reserve until its receiver exists. Every later nonce then waited behind that row for a whole request.

**Fix.** The Go and TypeScript wallets give such rows the last nonces of their call. One pass opens all the accounts, and the next pays the small rows. Outcomes keep the caller's order.

**Test.** `TestSmallPaymentsToAccountsThatAPayoutOpensHoldUpNoOther`, and its twin in `prices.test.ts`.

**Cost.** Those rows are paid after the others. Transfers that were signed before, or by another program, keep their nonces and are as slow as before.
