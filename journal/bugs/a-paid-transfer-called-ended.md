# A private gateway said that a paid transfer could never be confirmed

**Found** by [the outside check](../the-outside-check.md), with seed 3 and `--private` on 13244980. It broke D6. A transfer was confirmed, its sender's keys changed, and the chain stalled. Sent again with no token, the transfer got `keys_changed`, which tells a wallet to sign anew. One with no ref could then be paid twice.

**The cause.** A private gateway hides its reasons from whoever lacks the account's present keys. It replaced every refusal but `overloaded`, and so turned a passing `behind` into a final answer. That also erased the rejection by which a halted gateway knows to say only `halted`.

**The fix.** `keys_changed` is given only where the search has ruled the transfer out. Otherwise the gateway's own trouble is passed on, and a reason that depends on the account becomes `behind`. The other answers to a stranger are safe: `wrong_keys` and `bad_signature` were never valid, and `not_allowed` is not final.

**What it costs.** Only a used nonce or ref needs a search. So while a gateway cannot search, somebody who names an earlier generation of keys can tell whether one is used. The time of a refusal could already show that.

The tests are `TestAPaidTransferIsNeverCalledEndedByALaterChangeOfKeys` and `TestAHaltedPrivateGatewayEndsNoTransferByAChangeOfKeys`.
