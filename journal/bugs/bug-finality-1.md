# Retired keys forked a node that was paused or cut off

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A node was paused while the signers were replaced. When it woke, 250 base blocks later, the retired keys gave it forged blocks, and
it committed them before it had read the base chain.

**The cause.** `Follower.Current` stays true once it is true, so the tracker's gate stayed open on a copy of the base chain of any age.

**The fix.** A View expires six base intervals (and at least 15 s) after the later of two times: the last reading of the base source, and the date of
the last block that was committed. `Admits` looks at the clock itself, since it may run before the rules do. A reading counts from when the source was
asked, because a reply can lie unread through a pause. A block counts by its own date, and not by its arrival, or a liar could keep a node trusting by
handing it old blocks one at a time.

**The test.** `TestRetiredKeysCanNeitherForkNorHaltANodeThatWasPausedOrCutOff`, `TestOldBlocksThatComeSlowlyKeepNoNodeTrustingRetiredKeys` and
`TestAViewFromBeforeAPauseAdmitsNothingAndItsRenewalWakesWhoeverWaits`.

**What it cost.** Availability. If the base chain is out of reach, and for six base intervals the chain stalls or its producers date their blocks in
the past, blocks wait until the base chain is back.

## A base node that was cut off too

**How it showed.** The first fix took any answer of the base source for a fresh reading. A base node that has lost its peers, or wakes on the same
machine, answers with its old tip. Keys that had retired 60 base blocks earlier then forked a running node, a restarted one and an empty one.

**The fix,** which [the next section](#the-simulator-is-never-stranded-and-a-forger-needs-six-blocks) changed. A reading counted only until its tip was six base intervals old by the miner's date, or ten minutes if that was longer. The date of the node's
own last block now counts after a restart too, so a node that was briefly down needs no new base block. The log says when blocks begin to wait.

**The test.** `TestABaseNodeWithAnOldTipKeepsNoNodeTrustingRetiredKeys` and `TestANodeWithARecentBlockRestartsWhileTheBaseChainStandsStill`. The first
test above now mines its base blocks at the usual pace, where it mined them all at once and then halted the base chain.

**What it cost.** A node cannot tell a base chain that stands still from a base node that is cut off. So one whose own last block is also that old waits
for the next base block. On Bitcoin the tip is an hour old about 0.25% of the time, by arithmetic. A node whose clock is ahead by that much commits nothing
until the clock is right. On a base chain with intervals under 100 s, this case then needed retired keys to be guarded for ten minutes, which is more than six
intervals. A miner who dates the stranded node's last tip ahead adds that much, at most two hours on Bitcoin.

**A flaw of that fix.** A restart forgot the date of the last block if that was ahead of the clock at all, and dates may be 5 s ahead. So a quick restart in a gap of the
base chain left the node waiting. A date under 15 s ahead now counts as the present. The test is `TestANodeRestartsBeforeTheDateOfItsLastBlockWhileTheBaseChainStandsStill`.
The rule about old tips had also masked the first test, which passed without the rule about old readings. It now plays a pause of 13 base blocks too.

## The simulator is never stranded, and a forger needs six blocks

**How it showed.** The rule about old tips left two forks and brought a wait. Retired keys forked a stranded node for ten minutes on a quick base chain, and at any time
with one mined block. And after an outage, blocks waited for as long as the simulated base chain was halted.

**The cause.** One rule served two kinds of source. A Bitcoin node hears of blocks from its peers, so an old tip may mean that it has lost them. The simulator mines every
block itself, so its old tip is the truth. The floor of ten minutes was there only to spare the simulator's halts.

**The fix.** A source says whether it mines (`Source.Mines`). The simulator's answer counts however old its tip is, unless it has gone back to a fork that the node does not follow
(`TestASimulatorThatWentBackKeepsNoNodeTrustingRetiredKeys`). A Bitcoin node's counts while its tip is under six base intervals old,
with no floor, and while its six newest blocks are all under twelve intervals old. To keep a stranded node trusting for longer, a forger must mine six blocks.

**The test.** `TestBlocksGoOnAfterAnOutageWhileTheBaseChainStandsStill`, `TestRetiredKeysCannotForkANodeWithAStrandedBaseNodeOnAQuickBaseChain` and
`TestRetiredKeysCannotForkANodeByMiningForItsStrandedBaseNode`. The stranded base node of these tests, and of the earlier ones, now says that it does not mine.
The first reproductions of this bug and of [switches-3](bug-switches-3.md) pass as they were written.

**What it cost.** Bitcoin makes under six blocks in two hours about 2% of the time, by arithmetic. A node whose own last block is an hour old, or that has none, then waits for the next one or two.
After a gap of two hours it waits for six. So does a devnet on Bitcoin that is started again after twelve of its base intervals. Keys must be guarded for twelve intervals on Bitcoin.

**Two flaws of that fix.** Each gave retired keys a fork that the rule before it had refused.

- A simulator that had gone back was trusted again once its new fork drew level, although the node keeps its own until that is overtaken. Its tip must now be the node's own.
  That is noted in the same step as the fork is published, where it was noted before the fork was on disk. The test is `TestASimulatorOnAnEqualForkKeepsNoNodeTrustingRetiredKeys`.
- A cache that repeated the simulator's last answer passed for a simulator that stands still. No two calls for the tip now have the same URL.
  The test is `TestACacheCannotAnswerForASimulatorThatIsOutOfReach`.

## A producer that held its dates back

**How it showed.** Signers asked only that a date rise by an interval, so slow blocks fell ever further behind the clock. In a long gap of the base chain, every node then stopped.

**The fix.** Signers [end such a turn](../../docs/protocol/turns.md#dates-and-pace), and the next honest producer dates its block by its clock. They refuse no block for an old date, so a locked block is still finished
after an outage, and wrong clocks stop nothing that went on before. A producer also distrusts its clock for only one turn at a time, since a liar could otherwise have kept it to old dates for good.

**The test.** `TestAProducerThatHoldsItsDatesBackStopsNoNodeWhileTheBaseChainStandsStill`, which now runs the signers' rules, `TestBlocksGoOnWhileTheSignersClocksAreAhead` and `TestAProducerDistrustsItsClockForOneTurnAtATime`.

**What it cost.** While the signers' clocks are ahead of every producer's by over a base interval, there is one more hand-off in each base interval.
If every producer's clock is ahead, the dates never make up for an outage, and each base interval then costs a lap of hand-offs. In simulated time the longest gap was 2 s. With 40 to 60% of the signers' clocks ahead as well it was 27 s,
where there had been none. Wrong clocks on 30% of the weight cost no turn while one producer's clock was right, nor did an outage of ten minutes leave the dates old.

Those gaps break no promise: [speed may depend on clocks](../../docs/guarantees.md#what-is-assumed), and blocks must go on once the clocks are right. We played 28 cases of 120 blocks, with every producer and 20 to 80% of the signers
10 s or an hour ahead. Blocks never stopped. With 40 to 60%, neither the signers that accept a date nor those that refuse it can end the turn, so each producer's turn times out, and an election can cost a lap of 9.6 s.
`TestClocksThatSplitTheSignersSlowBlocksOnlyUntilTheyAreRight` holds the rules to that promise.

## What is still open

### On Bitcoin

A node that reaches no honest peer gets the same messages in two worlds. In one Bitcoin is slow and the signers are honest. In the other its Bitcoin node is cut off and
the signers have retired. No rule can commit in the first and refuse in the second, so the limits on dates only divide the harm between them.

Honest peers could tell the two worlds apart, by passing on the heavier fork's blocks. That was not built. Their bare word will not do, since one liar could then stop any node.
And a node cannot wait for an honest peer that it may not have, so a forger who speaks first would still win. An honest peer that comes later already halts the node, with `rival_chain`.
Each case has a test that is expected to fail.

- **Whoever mines six blocks for the stranded Bitcoin node makes its chain look alive.** Any number can be mined, so asking for more only raises the price, and lengthens every honest wait.
  It breaks the assumption that a node's source shows it the heaviest fork. `TestRetiredKeysCannotForkANodeByMiningSixBlocksForItsStrandedBaseNode`.
- **After an outage of six base intervals, blocks wait until Bitcoin has recent blocks.** A hand-off or a quick restart in a gap
  is too short for that. `TestBlocksGoOnAfterAnOutageWhileBitcoinStandsStill`.

### A second simulator

The second way below [has since been built](../signing-the-simulator.md), so only a copy with the key is left. This is how it stood before.

A node whose address for the base chain leads to another simulator never sees the switch's anchor, and so trusts the retired keys. That too breaks the assumption that
its source shows it the heaviest fork. No rule can tell such a copy from the true simulator, whose blocks anyone can mine. The earlier rule refused a copy only while it was
halted, as it did the true one. `TestRetiredKeysCannotForkANodeThatReadsASecondSimulator` is expected to fail.

Two ways to refuse a halted copy again were weighed.

- *Count the simulator's answer only while its tip is recent,* as before. That was run: the halted copy was refused, and `TestBlocksGoOnAfterAnOutageWhileTheBaseChainStandsStill` failed.
  The two tests give the node the same messages, so no rule passes both. Nor would it protect anyone. A release cannot halt the simulator, since only the lab serves its controls.
  So a copy that an operator starts by mistake mines, and a forger's copy mines if he wants it to.
- *Bind a node to one simulator, by a key that signs each tip.* That was not built. A copy of the simulator's folder has the key too, so it would refuse only a stranger's simulator.
  The key would have to be in the genesis or in every config, since a node that learns it at first contact can be misled then, as in the test.
