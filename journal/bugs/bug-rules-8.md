# Blocks stopped while the producers' clocks were 10 s ahead

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Every node was honest and every signer's clock was right. No block was signed until somebody set a producer's clock.

**Cause.** A producer always dated a block by its own clock, and signers refuse a date that is over 5 s ahead of theirs.

**Fix.** A producer whose turn ended as `invalid` dates the blocks of its next turn by the least rise that the rules allow, which needs no clock. It also counts a whole interval
between them, since by its own clock they are late, and hurrying would take their dates ahead again. It remembers how its own turn ended, and not the turn before its next, so dead producers in the
ranking do not hide the cause.

**Test.** `TestBlocksGoOnWhileTheProducersClocksAreAhead`.

**Cost.** While the clocks are wrong, each election costs a lap of hand-offs. For that turn the dates fall behind real time by the length of the stall. Signers with over 30% whose clocks are
behind by more than that still stop blocks, and count as absent.
