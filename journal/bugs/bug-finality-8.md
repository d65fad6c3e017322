# In a lag of finality, a stranger's junk slows every later start (open)

**Found by** a reviewer of commit 59b8f94.

**How it shows.** After six base blocks with no anchor, a stranger signs 4,096 junk anchors a block with fresh keys. Each such block costs every
node 4.6 s, then and at every start from an empty disk. An hour's outage on the simulated base chain adds 14 minutes.

**The cause.** In a lag every signed anchor counts (`validAnchor.counts`), and only a pairing refutes one. The rule is for a standing producer
that the last valid anchor does not name yet, whose predecessors are dead, while an outsider buys the open places.

**The attempt that was undone.** Commit f5d23c2 counted about 128 of a lagging base block's signed anchors, drawn by its hash. Junk then cost 0.15 s a block.
An attack on it found two things that are worse than a slow start:

- *Retired keys forked a new node.* Take a base chain on which an earlier version had anchored a switch in a flood. The draw left that anchor out 31 times in 32, so the retired
  keys were still in force, and a forged chain that they anchored long afterwards was valid. A node could not refuse such data, since nothing in it says which rule it was made under.
- *Junk kept a new standing producer's anchor from counting,* for 32 base blocks on average and with no bound. The guarantees say that it cannot.

`TestRetiredKeysCannotForkANewNodeAfterASwitchWasAnchoredInAFlood` and `TestAFloodDoesNotDelayASuccessorBeyondTheSixthBaseBlock` failed with the draw, and pass without it.

**Why it is open.** Nothing in a successor's posting tells it from junk without a pairing. So a rule that saves pairings on today's postings passes over some valid anchors, and
has both flaws above. These other designs were worked through, and not built:

- *Count only postings that a signer in force has signed, at the producer's request.* The signers in force after the last valid anchor are the
  old ones, and they may be stopped as soon as the new set has signed a block. After a switch that replaces both signers and producers nobody
  could sign, and an outsider could stop finality for good.
- *Count them all only in the 6th, 12th, 24th and so on.* An hour's outage would add 23 s. Each short outage would still add 4.6 s, and the
  successor could wait twice as long as the lag had lasted.

What would work is a proof that the successor carries in its posting, and that takes no pairing to check: an ed25519 signature of its key, which
each old signer would give with its approval of the switch. That changes the formats of approvals, switches and postings, in every client,
and could apply only from a new rule version on.

**The test.** `TestJunkInALagCostsLaterStartsNoMoreThanOtherJunk` is marked as expected to fail.
