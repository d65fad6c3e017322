# On a starved machine the mesh never formed

**Found by** a reviewer of commit 59b8f94.

**How it showed.** With 100 processes on one core, not one link had formed after 111 s, although the handshakes need about 30 s of that core.

**The cause.** A node dialled every member at once. The handshakes shared the processor, ran out of their 6 s together, and began again together.

**The fix.** A member whose last handshake ran out of time is dialled in turn, four at a time. A frozen peer's handshake runs out of time too, and 60
of those would keep a gateway from a thawed one for a minute and a half. So a node first knocks, with a connection that costs neither end any
cryptography, and waits for a turn only once the member has answered. Giving up on a turn after a while was tried, and brought the collapse back.

**The test.** `TestAMeshFormsOnAStarvedMachine` and `TestFrozenPeersDoNotHoldUpOnesThatHaveThawed`.

**What it cost.** One more round trip or two for each such retry.

**A flaw of that fix.** Hostile members that answered the knock and then stalled each held a turn for 6 s. With 60 of them, the link to a peer that had thawed took 84 to 90 s.
A node cannot tell a member that stalls from one that is starved, so there are still only four turns, and their order has changed. The next goes to whoever has gone longest without one,
and among those that have had none, to the last to come. A thawed peer then waits only for one turn to end, which is 6 s at most, and one of the four is kept for a peer that had missed a knock. The tests are
`TestMembersWhoStallTheirHandshakesDoNotHoldUpOneThatHasThawed` and `TestTheNextTurnGoesToWhoeverHasGoneLongestWithoutOne`.

**A flaw of that order.** At first only a turn that made no link was counted. Twelve members that let each turn succeed slowly, and then dropped the link, stayed ahead of an honest one
for good: it had no link after 20 minutes. Every turn now counts. The test is `TestMembersWhoUseTheirTurnsSlowlyCannotKeepAnotherWaitingForGood`.

**Still open.** Each hostile member can still go ahead of a peer once, if it has kept its first turn until that peer thaws, or if the peer has had a turn since. Sixty that time it so can
delay one link by two minutes, but they cannot do so again and again. `TestMembersWhoSaveTheirFirstTurnsDoNotHoldUpOneThatHasThawed` is marked as expected to fail.
Letting each member's second handshake go with no turn would close that, and was tried. It brought the collapse back: 26 of 4,950 links after 122 s.
No other order of the turns can close it. Until a member has had its turn, a hostile one looks like the thawed one, so the hostile members can take whichever places the order serves first.

The 100 processes now form all 4,950 links in 103 to 109 s, on one core of a machine that was otherwise overloaded. With the old order it was 90 to 126 s, and with a fifth turn 120 s or more. Several hundred processes on one core were not
tried, and four turns each may be too many for them.

A later check of that case missed its limit of 120 s in four runs of four, on a machine with a load average of 170 to 300. Given longer, the links formed in 149 s. The fix's own commit missed the limit there too. On a quiet machine the case then passed, in one run of 104 s.
