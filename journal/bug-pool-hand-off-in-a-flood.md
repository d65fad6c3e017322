# In a flood, a hand-off cost further honest producers their turns

**How it showed.** Five gateways were offered 50,000 a second, among 24 signers, and the producer fell silent. Its successor lost its turn too, to a complaint of a backlog.
With 30% of the weight relaying nothing, six more turns were lost in 14 s.

**Cause.** Gateways went on picking what is owed while the turn failed, so 80,000 to 100,000 transfers were owed at the hand-off. A first block takes about 45,000, which is what the window allows and about what
a gigabit link sends in a second. The rest was already 2 s old or more, so it was overdue before the second block could be signed. Each further hand-off threw a block away, and left the next producer the same.
Mute relays only made each block later. After a longer stall there was a second cause: the first two blocks were both short of full, so gateways complained of spare transfers too.

**Fix.** After a hand-off's first block, a gateway makes what is still owed spare again, and picks it anew at the promised rate, before what its clients brought later. That block also counts as full.
It does so only if blocks were full before the hand-off, it was owed a second of its promise or more, and the block took some of its transfers.

**Test.** The scene `hand-off-in-flood` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, `TestAHandOffInAFloodGivesNoCauseAgainstTheSuccessor` and `TestOnlyAHandOffInAFloodExcusesWhatIsOwedAndOnlyOnce`.
The scene is small, since the full size takes minutes. We played that by hand in simulated time, once each and with signature checks left out: a silent producer with honest relays and with mute ones,
and stalls of 4.8 and 9 s with mute ones. No further turn was lost. Nor was one at any of the elections that came every few seconds in such a flood, which an earlier review had suspected.

**Cost.** In a flood, a hostile producer that takes over by a hand-off can leave out a busy gateway's transfer for 3.5 s more, once in its turn, plus the time until it is picked again. What a first block leaves out
now waits for the second, where a needless hand-off used to bring a block sooner: in the scene, with its stall of 4.8 s, the p99 rose from 7.4 to 8.6 s.
A flood that begins only as the turn fails gets no such excuse, since no block was full.
