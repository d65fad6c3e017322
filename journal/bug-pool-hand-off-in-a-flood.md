# In a flood, a hand-off cost further honest producers their turns

**How it showed.** Five gateways were offered 50,000 a second, among 24 signers, and the producer fell silent. Its successor lost its turn too, to a complaint of a backlog.
With 30% of the weight relaying nothing, six more turns were lost in 14 s.

**Cause.** Gateways went on picking what is owed while the turn failed, so 80,000 to 100,000 transfers were owed at the hand-off. A first block takes about 45,000, which is what the window allows and about what
a gigabit link sends in a second. The rest was already 2 s old or more, so it was overdue before the second block could be signed. Each further hand-off threw a block away, and left the next producer the same.
Mute relays only made each block later. After a longer stall there was a second cause: the first two blocks were both short of full, so gateways complained of spare transfers too.

**Fix.** After a hand-off's first block, a gateway makes what is still owed spare again, and picks it anew at the promised rate, beginning with the client that was owed longest. That block also counts as full.
It does so only if blocks were full before the hand-off, it was owed a second of its promise or more, and the block took some of its transfers.

**Test.** The scene `hand-off-in-flood` of `TestInSimulatedTimeEverySceneMeetsItsTargets`, `TestAHandOffInAFloodGivesNoCauseAgainstTheSuccessor` and `TestOnlyAHandOffInAFloodExcusesWhatIsOwedAndOnlyOnce`.
The scene is small, since the full size takes minutes. We played that by hand in simulated time, once each and with signature checks left out: a silent producer with honest relays and with mute ones,
and stalls of 4.8 and 9 s with mute ones. No further turn was lost. Nor was one at any of the elections that came every few seconds in such a flood, which an earlier review had suspected.

**Cost.** In a flood, a hostile producer that takes over by a hand-off can leave out a busy gateway's transfer for 3.5 s more, once in its turn. What a first block leaves out
now waits for the second, where a needless hand-off used to bring a block sooner: in the scene, with its stall of 4.8 s, the p99 rose from 7.4 to 8.6 s.
A flood that begins only as the turn fails gets no such excuse, since no block was full.

## The oldest went last

At first the clients were picked again newest first, and behind all that had spare transfers. So a censor could leave out the wallet that had waited longest for 4 s more, or for as long as a crowd's turns took.
They now keep their order, which `TestAHandOffInAFloodKeepsWalletsInTheirOrder` shows.

## A censor that takes over

**This is still open, and the fix brought it.** A producer stalls for 4 s after a full block. Its hostile successor sends its first block after 1.5 s, with one transfer of a busy gateway's, and then empty ones.
That gateway has cause against it once a wallet has waited 9.2 s. Without the fix it had cause at 5.5 s, and the target is 8 s. Since an excused block counts as full, the next hostile producer gets the same excuse, with no flood and no fees:
a second and a third gave cause at 14.9 and 20.6 s, against 7.5 and 9.5 s. These are times of an outbox alone. The simulator has none, so the figures of its searches leave this out.

We found no narrower rule, and ran none. In a flood an honest first block leaves out most of what is owed, so a censor can send just such a block, less its victims. To excuse each transfer only once would
bring the old bug back for the honest producer that follows a hostile one. The fix stays, since the old bug needed no hostile producer, and cost up to six honest turns in a row.
`TestACensorThatTakesOverInAFloodGivesCauseWithinEightSeconds` is expected to fail.
