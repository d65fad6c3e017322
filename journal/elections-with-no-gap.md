# An election hands the turn over

**The problem.** With [a window of heights](a-window-of-heights.md), an election voided the two or three blocks whose pledges were on their way. Its winner then waited a round trip for the signers' reports. Elections come every 20 s, so that gap set the p99.

**Options.**

- **Build on the last proposal, with no certificate.** It is safe, since that block extends every lock. But the winner needs its transfers, which take as long to come as its certificate does. And signers would have to take proposals of a turn that they had left.
- **Let a ready stop a signer's pledges.** Blocks would then depend on the election, and a dead winner would stop a working producer.
- **The acting producer drains, and then opens the election.** This is simple, but the winner hears one trip after the certificate.
- **Chosen: the same, and signers send their last pledges to the winner too.** Whichever of the two producers has the certificate first opens the turn. Signers lock on it before they leave the old turn, and tellers go on counting those locks. Without that, the last two blocks would wait for two more votes.

All this applies only with a window, since 2 s blocks leave room for an election between them.

**Tried and deleted: a winner that already leads kept its turn,** with no election at all. With one bidder no head ever carried a mandate again, so every eighth base block had to elect anyway. Then six drills and the explorer's test failed, because outside programs rely on two things: each base block opens a turn, and a reorg replaces an orphaned turn. Most elections have another winner in any case, so the hand-over has to be good enough by itself. The test that such a winner is not elected again now asks that it is.

**What it costs.** The winner takes the acting producer's word for which block was its last. A hostile one could show signers a later block, and so cost the winner its turn. A winner whose proposal is refused therefore waits for reports at every election of the next ten minutes. No producer holds a mandate back for over half of the slack.

## Figures

Whole nodes in simulated time, where work takes no time: 10 signers and 5 gateways in five regions, 50 ms blocks, a slack of 1 s, 200 payments a second from near wallets, for 16 s. A base block came every 3 s, so elections weigh seven times what they do on a real network. Each row is one audited run.

| | Gap between blocks at an election | p50 | p99 | Longest |
|---|---|---|---|---|
| Before: one height, and proposing ahead | not recorded | 551 ms | 927 ms | 1,011 ms |
| The window alone | 157 to 290 ms | 347 ms | 655 ms | 767 ms |
| With the hand-over | 104 to 118 ms | 343 ms | 443 ms | 515 ms |

With the default 2 s blocks and 20 s base blocks, for 40 s, the window is one height and only the pledge on the head applies. The p50 went from 1,407 to 1,335 ms, and the p99 from 2,415 to 2,303 ms.

The builds that are compared also differ in some work on gateways and signatures. None of these runs had a load for which processor time matters.
