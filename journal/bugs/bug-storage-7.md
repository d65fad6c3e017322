# A gateway whose disk hung stayed ready, and kept its wallets waiting

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The gateway stood at block 31 of 157 with `/readyz` at 200 and `cut_off` false. With a disk that was only slow, it fell ever further behind in the same way.

**Cause.** A gateway called itself cut off only if it lacked links or heartbeats. It ignored the heights in the signers' answers.

**Fix.** Such a gateway soon stops being [current](bug-gateway-2.md), so it fails `/readyz`. Once it has lacked a block for 5 s that a quorum says it has, it is `cut_off`,
whether or not older blocks still arrive, until it is current again. Its log says why, and `QuillwayCutOff` fires.

At first it still gave old balances to any client with a token, and such a client never turned to another gateway. It now says `behind` to them too.
That then lasted for the whole of a stall that began while a block was being signed, even once the gateway had caught up, since it cannot be current there. So it also stops lagging
when signers with over 30% have committed nothing above its tip: `TestAGatewayThatCatchesUpInAStallNoLongerLags`.

**Test.** `TestAGatewayThatKnowsThatItLagsAnswersNoOldToken`, `TestAGatewayThatFallsBehindAQuorumSendsItsWalletsOn` and `TestAGatewayLagsOnlyWhileAQuorumHasLongHadALaterBlock`.

**Cost.** A gateway that load has left 5 s behind also sends its wallets on, and refuses their reads. With every sync held for 1.5 s, a gateway stopped being ready after 10 s, said
`cut_off` after 14 s, and was ready within 2 s of the disk's recovery.

**It also blamed an honest producer.** A gateway whose disk had just hung complained once, before signers saw that its height was old, and that cost a hand-off.
To silence every gateway that lacks a signed block would let a producer silence one by sending its blocks late. So a gateway now takes off a wallet's wait only the time that the next block has
spent in its own disk's writes (`Chain.WriteTime`). A block that comes late is not being written, so it is complained of as before. A complaint comes later by the time of one block's writes.

`TestAGatewayWhoseDiskHangsDoesNotBlameTheProducer` shows it on whole nodes. It replaces a test of the rules alone, whose events could not tell a hung disk from a late block.
