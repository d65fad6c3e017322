# In a flood, a hand-off cost further honest producers their turns

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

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

**Cost.** In a flood, a hostile producer that takes over by a hand-off can leave out a busy gateway's transfer for 3.5 s more, once for each transfer. What a first block leaves out
now waits for the second, where a needless hand-off used to bring a block sooner: in the scene, with its stall of 4.8 s, the p99 rose from 7.4 to 8.6 s.
A flood that begins only as the turn fails gets no such excuse, since no block was full.

## The oldest went last

At first the clients were picked again newest first, and behind all that had spare transfers. So a censor could leave out the wallet that had waited longest for 4 s more, or for as long as a crowd's turns took.
They now keep their order, which `TestAHandOffInAFloodKeepsWalletsInTheirOrder` shows.

## Censors in a row

**How it showed.** An excused block counts as full, so the next hostile producer got the same excuse, with no flood and no fees. A second and a third gave cause once a wallet had waited 14.9 and 20.6 s, against 7.5 and 9.5 s with no excuse.

**Fix.** A hand-off restarts a transfer's clock only once. At a later hand-off that transfer stays owed, as do those ahead of it, and only the rest are picked anew. So a second censor gives cause with its first block.

**Test.** `TestCensorsInARowRestartAWalletsClockOnlyOnce`.

**Cost.** An honest producer that takes over while excused transfers still wait must carry those in its first block, or lose its turn. We played the scene with a second stall of 4.8 s just after the successor's first block, on three seeds.
Besides the two stalled turns, one turn was lost on each seed. With an excuse at every hand-off it was none, one and one, and with no excuse one, two and two. We did not play that at full size.

## The same clients went first again

**How it showed.** In an attack on that fix, an accomplice had three seconds' promise of addresses ahead of a wallet. Each censor confirmed their excused transfers in a quick second block, before they were picked again.
After four such turns and 10 s, the wallet was still not owed, where its turn was 3 s away. So its gateway had no cause either.

**Cause.** Those clients got their turns back, and used them for fresh transfers. The next hand-off excused those, and put the same clients first again.

**Fix.** The transfer that is picked with a turn that was given back counts as excused, whichever it is. So the turns move on.

**Test.** `TestCensorsInARowKeepAWalletFromBeingOwedOnlyOnce`.

**Cost.** At a second hand-off just after an excused one, up to one more transfer of each client stays owed.

## A censor that takes over

**This is still open, and the fix brought it.** A producer stalls for 4 s after a full block. Its hostile successor sends its first block after 1.5 s, with one transfer of a busy gateway's, and then empty ones.
That gateway has cause against it once a wallet has waited 9.2 s. Without the fix it had cause at 5.5 s, and the target is 8 s. These are times of an outbox alone. The simulator has none, so the figures of its searches leave this out.
`TestACensorThatTakesOverInAFloodGivesCauseWithinEightSeconds` is expected to fail.

We ran five narrower rules against the pool's tests of hand-offs, and against the scene on three seeds. Each one makes that test pass, and none is a cure:

| Rule | What happened |
|---|---|
| Excuse only if the block took a second of this gateway's promise | The scene passes. But in a flood a censor can take that much and still leave out its victim. `TestOnlyAHandOffInAFloodExcusesWhatIsOwedAndOnlyOnce` fails. |
| Excuse only if the block took the gateway's oldest | The scene passes, and the same test fails. A censor can take the oldest and leave out the next. |
| Complain of any transfer 7.5 s after it was first owed | The old bug is back: the honest successor lost its turn on every seed, and `TestAHandOffInAFloodGivesNoCauseAgainstTheSuccessor` fails. |
| The same, but only for clients with fewer than 16 transfers | All of those pass, but only because no such client waits that long in the scene, whose wallets share an address. For wallets with their own, it is the rule above. |
| Never excuse those clients | All of those pass, for the same reason. For wallets with their own addresses it is no excuse at all. |

In a flood an honest first block leaves out most of what is owed, and the producer does not know which transfers are wallets'. In the scene those that it left out waited over 8 s for its second block.
A censor can send just such a block, less its victims. So no gateway can tell the two apart before that second block is due.

The fix stays. The old bug needed no hostile producer: it cost one honest turn in the scene and up to six in a row at full size. The new one needs a flood, a failed turn and a hostile successor, and adds 3.7 s once.
