# Many greedy strangers kept an unlisted gateway from catching up

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** With 250 greedy addresses, a stranger that asked for ten tiny jobs waited a minute for them. So an unlisted gateway that had been
down did not catch up until the attack ended.

**The cause.** In `peer/fair` whoever has spent least goes next, and spending was halved every 2 s. A round of 250 turns takes 25 s, so each attacker
was forgiven before its next turn, and looked poorer than an honest peer that had just been served.

**The fix.** Time pays a debt off at a fixed rate, a 512th, so 256 greedy strangers all stay in debt. When a party that is deep in debt gets a turn,
nobody poorer is waiting, and all large debts are halved. So catching up on an idle node is not held against a peer.

**The test.** `TestGreedyOriginsAreNotForgivenBetweenTheirTurns`, `TestEndlessNewOriginsKeepAnOldOneWaitingForARound` and
`TestTimeThatNobodyElseWantedIsNotHeldAgainstAParty`.

**What it cost.** In simulated time one case got worse: against 50 attackers that come in bursts, ten jobs of 1.3 ms wait 4.6 s and not 2. Attackers
that each come from a new address are served as before, since a job's cost is not known until it has run.
