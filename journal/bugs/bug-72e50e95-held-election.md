# Under rule version 1, hostile bidders made wallets wait 7.8 s

- **Found by** [replaying the saved attacks](../tests-that-got-easier.md) under that version.
- **How it showed:** `outsiders-3` and `outsiders-4` passed their limit of 7 s.
- **Cause:** We had guessed that hand-offs went to bidders. The traces show none. Liars held an election back until a hand-off was about to make its first block, and the winner idled through the grace that it inherited.
- **Fix:** A bidder that cuts such a hand-off short has no grace, unless a whole lap has failed. From version 2, a hand-off voids that election.
- **Test:** `TestUnderTheFirstRulesOutsidersHoldNoWalletUpForOverSevenSeconds`. No new search was run.
- **Cost:** An honest bidder whose election is held back so can lose its turn to the backlog.
