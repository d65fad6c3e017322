# In a lag of finality, a stranger's junk slows every later start (open)

**How it shows.** After six base blocks with no anchor, a stranger signs 4,096 junk anchors a block with fresh keys. Each such block costs every
node 4.6 s, then and at every start from an empty disk. An hour's outage on the simulated base chain adds 14 minutes.

**The cause.** In a lag every signed anchor counts (`validAnchor.counts`), and only a pairing refutes one. The rule is for a standing producer
that the last valid anchor does not name yet, whose predecessors are dead, while an outsider buys the open places.

**Why it is open.** No fix was built. Each of these designs was worked through, and takes away more than it gives. Each also changes which anchors
of an existing base chain are valid.

- *Count only postings that a signer in force has signed, at the producer's request.* The signers in force after the last valid anchor are the
  old ones, and they may be stopped as soon as the new set has signed a block. After a switch that replaces both signers and producers nobody
  could sign, and an outsider could stop finality for good.
- *Count 64 of the signed anchors, drawn by the base block's hash.* Junk would cost 83 ms a block. But it would also keep the successor out for 64
  base blocks on average, where its anchor now counts in the sixth.
- *Count them all only in the 6th, 12th, 24th and so on.* An hour's outage would add 23 s. Each short outage would still add 4.6 s, and the
  successor could wait twice as long as the lag had lasted.

What would work is a proof that the successor carries in its posting, and that takes no pairing to check: an ed25519 signature of its key, which
each old signer would give with its approval of the switch. That changes the formats of approvals, switches and postings, in every client.

**The test.** `TestJunkInALagCostsLaterStartsNoMoreThanOtherJunk` is marked as expected to fail.
