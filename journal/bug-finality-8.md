# In a lag of finality, a stranger's junk slowed every later start

**How it showed.** After six base blocks with no anchor, a stranger signed 4,096 junk anchors a block with fresh keys. Each such block cost every
node 4.6 s, then and at every start from an empty disk. An hour's outage on the simulated base chain added 14 minutes, and nodes that shared a core could never have caught up.

**The cause.** In a lag every signed anchor counted (`validAnchor.counts`), and only a pairing refutes one. The rule is for a standing producer
that the last valid anchor does not name yet, whose predecessors are dead, while an outsider buys the open places.

**The fix.** In a lag about 128 signed anchors count. Where a base block holds no more, all count, as before. Otherwise the block's hash draws them, so
every node counts the same ones and no poster can choose to be among them. Their pairings take about 0.15 s. That is what it takes to check the signatures on a
base block of junk, which a stranger can impose with no lag at all.

**The test.** `TestJunkInALagCostsLaterStartsNoMoreThanOtherJunk`, `TestJunkCannotKeepASuccessorOutForGood` and `TestASuccessorHasAFreshChanceInEachBaseBlockThatIsFullOfJunk`.
While the bug was open, the first of these asked that no junk count beyond the four open places. No design meets that and still lets a successor in, so it now asks for the bound above.

**What it cost.** The delay below, and a change of protocol. A base chain on which an earlier version anchored a block in such a flood, by a key that was not standing, may now be
judged otherwise. Every other base chain is judged as before.

## What is still open

A successor's anchor has the same chance as each piece of junk: one in 32 for each base block that holds 4,096. So a stranger who keeps that up delays its first anchor by 32 base blocks on
average, which is 11 minutes on the simulated base chain. It matters only if no old standing producer anchors the switch. Blocks go on meanwhile, and `finality_lags` is raised.
`TestJunkDoesNotDelayASuccessorInALag` is marked as expected to fail.

Nothing in a successor's posting tells it from junk without a pairing, so a rule that checks one posting in 32 finds it one time in 32. To do better, the posting must carry a
cheap proof, from a key that the last valid anchor names. These were worked through, and not built:

- *A signer in force signs the posting, at the producer's request.* Those are the old signers, who may be stopped as soon as the new set has signed a block. And the simulated
  base chain keeps room only for what a producer has signed, so junk would crowd that posting out of the mempool.
- *Each old signer signs the successor's key along with its approval of the switch.* That would work. It changes the formats of approvals, switches and postings, in every client.
