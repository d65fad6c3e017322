# Signers that gave up a lock replaced a confirmed block

**Found by** a model that read the rules, and wrote none of them. Three tries on real processes did not show it. The simulator and the model both do.

**How it showed.** Nobody lies. After a block is confirmed, every node goes back. Two of four signers have votes from between pledge and lock, and have lost the block. A third has its lock, tells of it in the cold start, and dies before it has handed the block over. A minute later the rest sign another block.

**Cause.** A signer [gives up a lock whose block never comes](bug-rules-held-to-a-lost-block.md). Since [the cold start](../cold-start.md) it demanded only a quorum for that, so that a liar could not stop the chain. The two old disks remember their pledges, so the certificate does not expose them.

**Fix.** Giving up a lock needs the witnesses of a start, and whoever still tells of the lock counts as missing. A signer that is giving up is no witness to another that is, or they would free each other. A step of the clock does not end the wait.

Demanding every member even beside active witnesses would add nothing. A lock that was only told of is not saved, so a restart would free the signer with those same witnesses. It would also take 70% of the operators to end the wait, and not just over 30%.

**Tests.** `TestSignersGiveUpNoLockWhileItsTellerIsAway`, in internal/lab/sim, forked before the fix. The model forks under either weaker rule, and in none of 1.7 million states under this one.

**Cost.** A liar that alone has a pledge certificate can stop the chain until operators run `stop-waiting`. That needs every honest copy of the block to be lost, and over 30% of the weight to restart. Before, the stop ended after a minute.
