# Liars with a third of the connected weight, or with the only blocks, held a node that was catching up

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** An attack on [the turns among snapshots](bug-finality-false-offer-holds-empty-signers.md) found three ways, each with liars of at most 30% of the weight.

- A signer with 25% came back one block behind a chain that had long stood still. Every other signer was up, and had the block. One with 30% offered a snapshot that did not exist, and the node tried only that.
- Liars offered a true snapshot, and stalled. Their turn never ended, and they ended the honest peer's after 20 s. The node was still empty after two simulated hours.
- No anchor was deep, and a liar alone had the old blocks. It gave each just before the node would have given up, so the node never tried the honest peer's snapshot.

**The cause.** A third of the weight was taken for more than may lie. But it was a third of the *connected* weight, which leaves out the node's own and that of signers that are away.
And a replay that made any progress was never questioned, unless its anchors were deep.

**The fix.**

- Only an offer by over 30% of all the signers' weight comes first, needs no turn, and ends the turns of others (`hasHonestSigner`).
- A node that has skipped few heads goes back for them after any failed try of the shortcut, however wide the offer was.
- A replay sends for no further block of its batch after a minute. A node that has been behind an anchor for three minutes gives a turn to any offer that would save time.

**The tests.** `TestALiarWithAThirdOfTheConnectedWeightCannotKeepANodeFromTheLastBlocks`, `TestLiarsThatAreMostOfTheConnectedWeightMustTakeTurnsToo`
and `TestALiarThatAloneHasTheBlocksCannotSetThePaceForLong`.

**What it cost.** A node that reaches at most 30% of the weight now fetches in turns, even if all of those offer the snapshot. A slow replay asks for its heads again once a minute,
and a liar can add two false offers to every three minutes of it. A liar can still dole out the blocks that are on their way when the minute ends: at most 32, side by side.
