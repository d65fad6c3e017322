# A gateway that repeated old proofs had a cancelled payout paid

- **Found by** asking why [the seeded test's](../wallets-played-at-random.md) stale gateway never won (seeded-3).
- **How it showed:** `cancel --ref may` exited with 0. A second machine's gateway then gave it proofs of the settings and the account from just before that, and the payout was paid.
- **Cause:** That the signers vouch for an answer is only the gateway's word, and a client takes a proof that is up to 30 s old. Every check that goes by what the book lacks rested on that.
- **Fix:** The first such read of a command also has the signers prove the present, and no older proof is taken after it. The two requests go together. A gateway asks the signers at most every 200 ms, so a payout can begin that much later.
- **Test:** `TestAGatewayThatRepeatsOldProofsHasNoCancelledPayoutPaid`.
