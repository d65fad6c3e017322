# Bitcoin Core would have refused every commitment

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Core's `sendrawtransaction` refuses to burn more than its third parameter allows, and the wallet sent one parameter. This was read, and then played with a proxy in front of btcd that
refuses in Core's words. Core itself has still not been run.

**The fix.** After that refusal the wallet sends the transaction again, and allows exactly its burn. It does not do so at first, because btcd refuses a third parameter.

**The test.** `TestACommitmentIsSentToANodeThatLimitsBurns`.

**What it cost.** On Core, one more call for each bid.
