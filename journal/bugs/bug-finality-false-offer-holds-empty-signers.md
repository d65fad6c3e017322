# One false offer held signers that had all lost their data

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** With every signer empty, no snapshot has a third of the weight behind it. A liar with 18% of the weight outweighed the one honest peer with a snapshot,
and offered one at a height whose heads that peer had skipped. It held a node for all of 10 simulated minutes.

**The cause.** `jump` always tried the heaviest offer first. Going back for that offer's heads ended the jump, so the honest offer was never tried. Liars had four more ways:

- They gave the first piece of a true snapshot, and then stalled. Only an offer with a third of the weight behind it could end that fetch.
- They showed the old heads and withheld their certificates. On a long chain the node then stayed below the honest peer's first head.
- They were the node's only peers at first, and gave it heads in place of links. A node that had never skipped a head never tried the shortcut.
- They gave one block every nine seconds, so that the node never counted as stalled.

One hang needed no liar. A node that went back to its tip for a snapshot's mandate kept the heads that it had added above the mandate. If no peer had the old blocks, it
failed on those heads until peers had a newer snapshot.

**The fix.** Peers whose snapshots few offer take turns, in laps. The node notes peers and not offers, since offers can be changed, and forgets them after each lap,
since an honest peer's turn may have fallen in an outage.

- A turn includes going back for heads. Each turn begins with every deep anchor judged by its link, so it does not depend on what an earlier one was shown.
- A turn ends after a minute if another member claims to be ahead. That time doubles after each lap in which a turn ran out, so that an honest peer on a slow link gets through.
- A node that goes by heads tries the shortcut after 20 s if it is stalled, and after three minutes if it is merely behind an anchor that is deep.

**The tests.** `TestOneFalseOfferCannotHoldSignersThatAllLostTheirData`, `TestNoMinorityCanHoldSignersThatAllLostTheirData`, `TestSnapshotsThatFewOfferTakeTurns`,
`TestALiarThatComesFirstCannotKeepANodeFromTheShortcut` and `TestANodeThatWentBackToItsTipForAMandateStillTakesTheSnapshot`.

**What it cost.** Nothing where over 30% of the weight offers the snapshot, which is the usual case. Otherwise each liar can still use up one turn in each lap.
A fetch whose turn ends begins again from its first piece. So if the only honest snapshot takes over a minute to fetch, a member that claims to be ahead can make it take
up to three times as long, by arithmetic, besides the liars' own turns.

Liars had [three further ways](bug-finality-third-of-the-connected-weight.md).
