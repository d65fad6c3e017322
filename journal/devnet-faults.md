# How the devnet injects faults

## The problem

Faults overlap: a signer may be cut off, then frozen, then killed, and come back while the partition
still holds. And a drill that passes because its fault never happened is worse than none.

## Faults are a list, and processes are made to match it

Pairing each fault with its own undo breaks as soon as two share a victim, so that was never built. The
devnet keeps the list of faults in force, and after every change works out afresh whether each node should
be down or frozen, and under what conditions. Conditions go into a file, which a node reads when it starts
and when told to. So a restarted node is still inside its partition from its first packet, and a frozen
one learns what it missed when it wakes.

## Liars wrap an honest node

A liar with rules of its own would have been a second implementation to keep in step. A wrapper lets the
honest node follow the chain and build blocks, and only changes frames. Reading the rules showed three ways
in which the node inside spoils the lie, and each needed an answer:

- Its status names the proposal that it made, which would hand evidence to the side that was given
  another. The wrapper takes that out.
- Forged votes make honest nodes deaf to their sender, which weakens the attack that matters. So beside an
  equivocating producer, lying signers forge nothing.
- It finds the wrapper's votes in certificates, and decides that its journal is lost. After 39.8% had lied
  on a 20-signer devnet, 5 of the 10 liars were in that state. So the devnet accepts their lost votes when
  more than 30% stop lying.

To know that the liars are strong enough, a test runs the same attack at exactly 40%, and waits for two
honest signers to sign different blocks at one height. They do, within about a second.

## Proof that a fault took place

Liars count their deeds, and a lie with none ends in an error. That caught its first mistake on its first
day: a run that censored account 0, which the load did not send from.

The acting producer's tenure can end between being chosen and its next proposal. With 2 s blocks and 20 s
base blocks that would spoil one fault in ten, so until it has been told, a lie follows the turn.

## Ports

Signers' addresses are in the genesis, so ports cannot be left to the kernel. A port that was free at the
start may also be taken while its node is down, by an outgoing connection or another devnet. So devnets use
ports below the kernel's range, and hold the first UDP port of every 32 as a claim on the TCP ones.

btcd and the tests of the founding guide each grew a copy of this, and btcd's had no claim, so it failed in CI. All now use
`internal/lab/ports`. On Linux it also binds each TCP port without listening, which keeps outgoing connections off it
even where their range has been widened. A test that stops a devnet and starts it again keeps the ports in between.

## How long the tests take

On two cores the drills dominate: each waits through half a minute or more of real blocks, and `junk-flood` also signs and checks
655,355 transfers, which took 47 s with both cores to itself. I guessed that drills mostly sleep, and played four at once. The Go
tests then took 12 minutes with warm caches, but kept both cores busy (22.5 minutes of CPU), and a starved `junk-flood` ran for 361 s
and failed. A drill's load does not slow down with the machine, so starving it adds work. That was not kept.
