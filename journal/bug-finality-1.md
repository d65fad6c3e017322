# Retired keys forked a node that was paused or cut off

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

**The fix.** A reading counts only until its tip is six base intervals old by the miner's date, or ten minutes if that is longer. The date of the node's
own last block now counts after a restart too, so a node that was briefly down needs no new base block. The log says when blocks begin to wait.

**The test.** `TestABaseNodeWithAnOldTipKeepsNoNodeTrustingRetiredKeys` and `TestANodeWithARecentBlockRestartsWhileTheBaseChainStandsStill`. The first
test above now mines its base blocks at the usual pace, where it mined them all at once and then halted the base chain.

**What it cost.** A node cannot tell a base chain that stands still from a base node that is cut off. So one whose own last block is also that old waits
for the next base block. On Bitcoin the tip is an hour old about 0.25% of the time, by arithmetic. A node whose clock is ahead by that much commits nothing
until the clock is right. On a base chain with intervals under 100 s, this case needs retired keys to be guarded for ten minutes, which is more than six
intervals. A miner who dates the stranded node's last tip ahead adds that much, at most two hours on Bitcoin.
