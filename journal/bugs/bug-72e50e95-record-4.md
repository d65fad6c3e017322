# After a power cut, one dead gateway stops the chain (open)

**Found by** a model that checked a record of clients' requests against the promises, and wrote none of the code.

**How it shows.** Every node loses power, and all but one listed gateway start again. No block comes until that gateway is back, or operators end the wait.

**Why it stays.** Take two runs that are alike until time T. In the first, the power fails at T. In the second, the gateway confirms one more block, the power fails, and every other disk is put back to T. In both, the gateway is away and that block has no anchor.
The nodes that start see the same in both. If they went on in the first, they would replace a confirmed block in the second, which D82 forbids. So D1 and D2 give way.

Waiting for only some gateways fails alike, since any one may be the only one that confirmed. Operators whose disks can never go back can set `stop_waiting_after`.

**Test.** `TestAfterAPowerCutBlocksGoOnBesideADeadGateway`, in internal/node, is expected to fail.
