# Changing the signers, and attacking with stolen keys

**What an approver trusts.** An approval signs only the next set's hash. A proposal that stated the current set, or a list of
changes, could misstate either, and the approver would see a harmless difference. Asking a gateway would put a network
beside the signer's key. So a proposal carries every switch block since the genesis, and the differences are worked out
offline. Leaving the newest switches out gains nothing, since the epoch is then one that the chain has used.

**The mistake with no remedy** is a switch to a set that is not running: only that set could undo it. `submit` asks the new
signers the question that every node asks when it starts, so there was no new message to add. It shows that the holder of each
node key is near the tip. It does not show that the node has the vote key in its descriptor.

**A forger made of the nodes' own parts.** The rival histories are held in a real `chain` and served by a real `catchup`, so they pass
every check of a block, and a refusal can only be the base chain's doing. A third of the weight can forge nothing, so
`signer-change` goes on until every founder has left and the thief holds a whole set.

**What the first runs showed.** Switching worked on real processes the first time. The two bugs (see [bugs.md](bugs.md)) were both
between packages whose own tests passed. The judge dismissed a rival history correctly, while the rules took its certificate for
their own next block's. And the judge halted a sleeper correctly, while the gateway took a halt as leave to answer.

**Wrong guesses.** The drill first called a node misled if it passed the height at which the forgery began. A new gateway did: it
had fetched the true chain from a second forger, whose history was true that far. The check now compares hashes. And the audit was
first told only of the forged blocks. After a reorg past a final anchor it then objected, rightly by its own rules, to blocks
called final at depth 0, and called anchored with no anchor. Finality that is never taken back has that price.

**Left as it is.** Whoever holds 70% of the *present* keys can show a certificate for the next height and withhold its block.
Nodes then wait, with no alarm, as they would for an honest block. Such a thief can halt them anyway, with a rival above the final height.
