# Telling the network's simulator from a stranger's

**The problem.** The simulator's blocks cost nothing to mine, and nodes reach it over plain HTTP. Whoever could answer at its address could show a node a base chain with no change of signers,
and [retired keys could then fork that node](bugs/bug-finality-1.md#a-second-simulator).

| Option | Outcome |
|---|---|
| Believe only a recent tip | Tried earlier. It stops an honest chain while the base chain stands still, and a stranger just mines. |
| A signature inside each block | Not built. Blocks from before the key would have none. A stranger could also replay true blocks and stop short of the switch. |
| **A signature on each reply that names a block, with the caller's challenge for the tip** | Chosen. Old blocks get one too, and a reply cannot be replayed as the present tip. |
| A key that a node learns at first contact | Not built. The first contact may be the stranger. |

The key is a setting of rule version 2, so a running network takes it by a switch and keeps its chain id. A node that starts from the genesis of such a network has no key to demand until it reaches the switch.
`base.simulator_key` gives it one from the start, and also lets it pass settings that name an earlier key.

`--any-simulator` founds a network with no key. It saves no time worth having, and is for tests that mine their own base chain.

## What it costs

- **0.16 ms for each block that a node asks about:** 0.29 to 0.34 ms a call, against 0.15 to 0.17 unsigned (`BenchmarkSignedBlock`, three runs, on a busy machine). No payment waits for that call.
- **A key to back up.** If it is lost, every node needs `base.simulator_key` set to a new one before it reads the base chain again.

## What is left

A copy of the simulator that has the key is the same as the original. `TestRetiredKeysCannotForkANodeThatReadsACopyOfTheSimulatorWithItsKey` is expected to fail.
Wallets that ask the simulator whether a block is final do not check its signature.

**Tests.** `TestRetiredKeysCannotForkANodeThatReadsAStrangersSimulator`, `TestAStrangerCannotPassOffASignedReplyAsThePresentTip`, `TestAStrangerThatRelaysTheTrueTipCannotPutItsOwnBlocksBelowIt`.
