# One hostile standing producer can make wallets wait over 8 s (open)

[The ring](../ring.md) has since voided held elections, and the wait is now 9.9 s. The rest of this page is of the rules before it.

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** [A search](../searching-adversary.md#breeding-from-saved-attacks) found a wait of 11.5 s with one hostile standing producer of two, against a target of 8 s. Lying signers and a listed gateway helped it.

**Cause.** Liars hold an election back, and open it when their producer's turn is nearly over, so that it gets another turn. The worst attacks use two or three base blocks that come seconds apart.

**Fix.** None. A fresh search of 6,000 plays found 11.5 s again. One of 5,000 found 8.6 s with four standing producers and only one election (`insider-2.json`).

**What was tried.** [Ten earlier rules](../searching-adversary.md#five-more-rules-one-kept) changed who is blamed after an election. These two are new, and each had a search of 3,000 plays:

| Rule | Longest wait | What it would cost |
|---|---|---|
| A hand-off's grace is up to 2 s shorter if its producer has already led without a block | 9.6 s | Where a block takes over 1.5 s, a lying gateway could end turns before they have one. |
| A signer asks for a new election only once the last that it asked for has opened and 8 s have passed, or after 30 s | 10.1 s | The winner of a base block that comes soon after another gets its turn late, or never. |
| Both | 9.1 s | |

None reaches 8 s, and the first would let complaints stop blocks. So they were kept out. A held election cannot be prevented: signers see a base block at different moments, and liars can complete the quorum when it suits them.

**Test.** `TestOneHostileStandingProducerHoldsNoWalletUpForOverEightSeconds` replays that attack, and is expected to fail. So is
`TestOneHostileStandingProducerHoldsNoWalletUpForOverEightSecondsWithinOneTenure`, for the 8.6 s. A change to the messages that nodes send can blunt a saved attack
and leave the bug: breed it again with `quillway simulate attack` before you call it fixed.
