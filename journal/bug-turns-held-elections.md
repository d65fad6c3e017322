# One hostile standing producer can make wallets wait over 8 s (open)

**How it showed.** [A search](searching-adversary.md#breeding-from-saved-attacks) found a wait of 11.5 s with one hostile standing producer of two, against a target of 8 s. Lying signers and a listed gateway helped it.

**Cause.** Liars hold an election back, and open it when their producer's turn is nearly over, so that it gets another turn. The worst attacks use two or three base blocks that come seconds apart.

**Fix.** None yet.

**Test.** `TestOneHostileStandingProducerHoldsNoWalletUpForOverEightSeconds` replays that attack, and is expected to fail. A change to the messages that nodes send can blunt a saved attack
and leave the bug: breed it again with `quillway simulate attack` before you call it fixed.
