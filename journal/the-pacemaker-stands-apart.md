# The pacemaker stands apart from the voting rules

**The problem.** `tenure.Machine` had 47 fields. About 790 of its lines were policy for replacing a producer, and they read the one height in flight directly. A window of heights and a new policy for hand-offs would each have had to rewrite the other's code.

**Options.**

- A package of its own. It would have had to export the turn, the tip, the peers and a dozen helpers, or be handed a copy of them at each step.
- A type in the same package, which shares a read-only `view` with the rules. We chose this. What it may ask of the rules is the interface `pacedRules`, and none of that names a height.

Nothing changed in behaviour, but that a signer now looks for a due election after it has replayed early complaints, and not just before.

**Also moved.** The node dropped two kinds of message after the rules had sent them: a vote under a key that the signer set does not give the node, and a ready from a signer that would vote for no block. The rules' tests could see neither. Both are now in the rules (`Config.VoteKey`, `Config.OpensNoTurn`), and the two cases are deleted from `carryOut`.
