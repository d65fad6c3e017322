# An honest producer's dead branch was called invalid

**Seen** in the drill `archive-gap`, on a starved machine with no liar: `refusing an invalid block ... it does not extend block 129`, and a hand-off with the cause `invalid`.

**Why.** A successor that has too few reports in time proposes on the tip, and with [a window](../a-window-of-heights.md) seals on at once. If a block of the turn before is then signed after all, the successor's whole branch is dead. With one height in flight only its first block was, and that was never judged.

**Fix.** The assembler reports such a block as foreign, and warns of nothing. The rules end the turn as `resigned`, which is what its producer does on hearing of that tip, since it may not propose at those heights again. The verdict can reach the rules before the tip does, so they wait for the tip.
