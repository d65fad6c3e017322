# The rules as a machine that knows, and then acts

**Problem.** Turns, three voting steps and recovery interact, and messages arrive in any order: a lock
certificate before its block, a proposal before its parent is committed, votes before the mandate.
A handler for each message that also does "whatever comes next" needs a case for every order.

**Choice.** A step has two halves. The event only adds to what the machine knows. Then one function,
`act`, does everything that the knowledge now allows. A vote's condition is written once, in
`vote.go`, and reads like the table in docs/protocol.md.

Three smaller decisions follow from wanting mistakes to be impossible, rather than tested for.

- *Save before send is in the type.* A step returns one record and a list of effects. The driver has
  no way to learn of a vote before it has the record in hand. A pledge and a lock that fall due in one
  step share an fsync for free.
- *The record has a fixed size.* A signer votes in rising order of height and turn, so its last vote of
  each step stands for all earlier ones. "Is this vote of mine in my journal?" becomes a comparison,
  and there is no log to compact.
- *A block is on disk before the pledge,* and not only before the lock. The write runs beside the state
  root, so it is off the critical path, and any pledge certificate then implies that honest signers
  hold the block.

**Signatures are checked inside the rules,** behind a pure interface. The alternative, checked and
unchecked types with a pool of verifiers outside, keeps the goroutine free. But only the rules know
whether a certificate is news, and nearly none is: a node hears each one from several peers. Checking
inside costs three pairings a block. It also lets the simulator send forgeries through the same code.

**Three rules differ from the first design.** They were reasoned, not forced by a failure.

- A failed producer that wins a base block gets another chance only while blocks flow. During a stall,
  waiting on it again would add a second timeout to the same gap.
- After a switch, the new set says ready for the turn *recorded in the chain*, and not for each
  signer's current turn. Members of the old set may have entered different turns that the new members
  cannot verify; the chain is the same for all.
- After a hand-off the producer always waits 300 ms, and does not stop early when every signer has
  reported. Gateways are sending their transfers again in that time, and one that misses the block
  waits a whole interval more. (Half of this was [a mistake](hand-off.md).)
