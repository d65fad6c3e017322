# Any customer learnt which agent another had held money for

keys-12, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `payable` said `open` for just the pocket, among five guesses, that Maria had used.

**Cause.** It answered for any address, and that of a pocket is a plain hash of its parties.

**Fix.** `mayAskAfter` answers for a pocket only to its parties, the openers and the freezer, and for a home record or a key record only to followers. Wallets send the terms, since an admitted pocket has no hold that shows them.

**Test.** `TestTwoLedgersThatDifferInOthersAffairsGiveTheSameAnswers`.
