# A switch whose proposal was slow to arrive was kept out

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** With whole nodes in simulated time, producers took 1.1 to 1.8 s to send a proposal that carried a switch. The switch came after up to three minutes. In some runs where false vouches had failed it earlier, it had not come after five.

**Cause.** A proposal lists the whole next set, and goes to every signer: by calculation 9 MB in all for 200. Signers ended the turn as `late` after a quarter of the slack.
Failures used to lengthen the slack until that was enough. But a producer now [leaves a switch out for a minute](bug-rules-false-vouches.md) after its second failure, and by then the failures are forgotten.

**Fix.** A signer that expects a switch gives a proposal the whole slack. With proposals of up to 1.8 s the switch then came within 10 s, or within the minute's pause after false vouches.

**Test.** `TestAProposalMayTakeTheWholeSlackOnlyWhileASwitchIsDue` and `TestASwitchTakesEffectThoughItsProposalIsSlowToArrive`.

**Cost.** While a switch is due, a producer that sends heartbeats and no proposal loses its turn 1.5 s later. A hostile one could always take that long, by proposing and going no further.

## What is still open

Since [the ring](../ring.md), silence too may last the whole slack while a switch is due, and `TestASwitchTakesEffectThoughItsProposalTakesLongerThanTheSlackToArrive` passes, even with proposals of 10 s. That proves little:
its network has two producers, whose uplinks are then both blocked, so nobody can pass the next mandate on. A switch block still gets only the slack. These figures are from before.

A switch block gets no more than 4 s while other blocks are quick, and heartbeats that wait behind its proposal get half of that. With proposals of 1.9 to 6 s, the switch took up to four minutes, and in 5 of 32 runs had not come after five.
Nor had it where signers took 5 s to check it, or 3 s and then 1.9 s to hear from the next set. By calculation, the check of 1,024 new keys takes 1 s.
With four producers, under rule version 1, a switch whose proposals take 2.5 s or 6 s had not come after a minute in most runs.
One of 2.5 s now gets through, perhaps since [a successor proposes sooner](../carrying-over.md). One of 3 or 4 s does not.
`TestASwitchWhoseProposalTakesLongerThanTheSlackTakesEffectAmongFourProducers` has 4 s, and is expected to fail.

We tried letting every failure over a switch count again. Such runs still failed, because the pause forgets those failures. Without the pause, liars could [hold every block up for 19 s](bug-rules-false-vouches.md).
The cure would be a proposal that names a switch which signers already hold, and does not carry it. That changes the protocol, and has not been tried.
