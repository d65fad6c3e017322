# Three voting steps

*Written afterwards,* from [the protocol](../docs/protocol/voting.md#why-three-steps), git and the model. The rules have had three steps since
their first commit (49e9641). One and two steps exist only in the model and as bugs planted in [the simulator](simulator.md#planted-bugs);
the other verdicts are reasoning.

**The problem.** A signer signs one block for a height, ever, so that two certificates convict their signers by themselves. But a
producer may send two blocks to two halves of the signers. If over 30% of weight signs each, neither can reach 70%, and nobody may
sign again: the chain has stopped for good. So honest signatures must never *split*.

| Option | Verdict |
|---|---|
| Sign on sight, and again after a timeout, as Stacks does | A signature then promises nothing. |
| Sign on sight, once | One lying producer splits the signatures. |
| Pledge, and sign on a pledge certificate | A certificate that one signer sees and the rest miss splits them, with no signer lying. |
| Tendermint's two steps, with the lock certificate as the proof | Safe, and a step quicker. But a lock names a turn, and an honest signer may lock on different blocks in different turns. Two proofs at one height then convict nobody by themselves, and safety rests on all the locking rules. |
| **Pledge, lock, and sign on a lock certificate** | Only one block can be decided, so signatures never split. The last vote has no turn, and goes through a guard that knows one rule. |

**What it costs** is one more trip from signers to gateways, and one more fsync, for every block. A gateway that counted locks would
spare wallets that, but would call a transfer confirmed before it had its signatures.

## The model

[`internal/lab/model`](../internal/lab/model/model.go) visits every state of three or four honest signers and two rival blocks. The adversary owns the
network and the producers, and liars have cast every possible vote. It is older than the simulator, and was brought into the
project later; the tidied version finds exactly as many states as the first did. A search stops at its first fork.

| Rules | Weight that lies | Heights, turns, wipes | States | Split | Fork |
|---|---|---|---|---|---|
| One step | 20% | 1, 2, 0 | 81 | **yes** | no |
| Two steps | none | 1, 2, 0 | 37,377 | **yes** | no |
| Three, with locks ignored | 39% | 1, 2, 0 | 121,465 | **yes** | no |
| Three | 20% | 1, 2, 0 | 440,829 | no | no |
| Three | 39% | 1, 3, 0 | 3,120,249 | no | no |
| Three | 40% | 1, 3, 0 | 85 | **yes** | **yes** |

The third row is the guard's worth: with the locks broken, the chain can stall, but it does not fork.

The same model checks [the rule for a signer that has lost its votes](../docs/protocol/recovery.md). H is the highest decided height that a quorum tells it of.

| A wiped signer | Weight that lies | Heights, turns, wipes | States | Split | Fork |
|---|---|---|---|---|---|
| Votes at once | 39% | 1, 2, 1 | 94,635 | **yes** | **yes** |
| Sits out through H | 39% | 1, 2, 1 | 98,718 | **yes** | **yes** |
| Sits out through H+1, but answers others meanwhile | 39% | 2, 1, 3 | 3,364,431 | **yes** | **yes** |
| Sits out through H+1, and answers nobody | 39% | 1, 2, 3 | 18,292,464 | no | no |
| The same | 39% | 2, 1, 4 | 125,942,061 | no | no |

The tests hold every figure. `make test` runs those of under half a million states, in about a second. All of them [took](../bench/results/model.txt) 8 minutes and 8.5 GiB:

    go test ./internal/lab/model -v -states 200000000 -timeout 1h

**What it does not show.** It is of the design, and shares no code with the nodes. It has no clock, so it says nothing of progress, and
no switches, anchors or old disks. Wipes were never searched over two heights *and* two turns, or over three heights: the first version ran out of memory
there. [The simulator](simulator.md) runs the real rules in larger worlds, but at random.
