# One liar could hold signers for ever to a block that was lost

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** One signer of four and the gateway were down. Two honest signers pledged for a block, and a lying one kept its own pledge back, so that it alone had the certificate.
The two and the producer then lost `data`, and all came back. The liar told them of the certificate as they started. Every node was active, 75% of the weight was honest, and no block was ever signed again.

**Cause.** Since [rules-1](bug-rules-1.md), a signer that starts is held to any lock that it is told of. [A locked block is copied into `votes`](bug-rules-lost-block.md), but nobody had locked on this one, so it had no copy.
Signers that were held passed the lock on, and the liar could tell of it again after every restart.

**Fix.** If the block has not come after a minute, and the signer is not locked on it itself, it goes back to asking (`startAgainIfWithheld`). At that height it then takes no answer that tells of a block which it lacks.
It needs a quorum and a witness among the rest. So it ends where it would have after a restart with the teller away, which could always happen.

Simply letting the lock lapse was rejected: the teller may be honest, and the others' disks old. So was copying a block at the pledge. In a stall a signer pledges in every turn, and the liar can choose any of those blocks.

**The first fix could lose a confirmed block,** with no liar. Half the weight and the gateway were rolled back. An honest signer told another of its lock, and died. That other was cut off for two minutes,
dropped the certificate, and then signed a second block beside the old disks. Before the fix it would have shown them the certificate, and they would have found their own pledges in it.
So it now sends the certificate ahead of each query, takes no answer from a signer that is too far behind to check it, and gives the block 5 s more once a quorum has answered.
Any quorum shares 40% with those who pledged. Each of them then either finds that its disk is old, or remembers its pledge and so had the block.

What is left needs 40% of the weight to have forgotten a lock and be unable to hand over its block, yet not to be exposed: their losses were accepted, or their images are from between pledge and lock.
From inside, that is the liar's accident. It also needs all that [the fork that is left of rules-1](bug-rules-1.md) needs, but that the teller may have answered before it went away.

**Tests.** `TestALiarCannotHoldSignersForEverToAPledgedBlockThatIsLost` plays the accident, `TestASignerThatStopsWaitingForABlockStillExposesOldDisksThatPledgedForIt` the first fix's flaw, and `TestASignerThatIsHeldToABlockWhichNeverComesAsksAgainAndNeedsOtherWitnesses` has each rule.

**Cost.** None while the block comes. The accident now stops blocks for a minute and some seconds, and the teller counts as a missing witness.
An honest teller that dies between its answer and handing the block over used to hold the others until they restarted. It now holds them for a minute, and then counts as away.
