# A gateway with no keys proved a paid transfer rejected

- **Found by** a model that tested e266838b and wrote none of the code (wallets-13).
- **How it showed:** A liar had a co-signed order paid, hid it, and showed a made-up transfer in the sender's history. `Submit` and `Check` said `rejected`, in both clients.
- **Cause:** `claimBelow` believed the claim of any transfer with a good signature. But anyone can sign for generation 1 under a policy of their own. The false claim let an older receipt make up the count.
- **Fix:** A claim counts only with its transfer's receipt. Two siblings went with it: a forged transfer in a call to `Submit` no longer vouches for the others, and `Cancel` believes only a claim that the wallet's own keys have signed. [One function now gives every verdict](../one-verdict.md).
- **Test:** `TestAGatewayThatSignsHistoryUnderItsOwnPolicyProvesNoRejection`, `TestAForgedClaimRejectsNoOtherTransferOfItsCall`, `TestNoCancelBelievesAClaimThatAStrangerHasSigned`, and verdicts.test.ts.
- **Cost:** One more receipt, when a transfer has lost its exact nonce.
