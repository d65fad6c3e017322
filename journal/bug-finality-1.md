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
the past, blocks wait until the base chain is back. A base node that answers with an old tip is still believed, as the assumption about the base chain
says.
