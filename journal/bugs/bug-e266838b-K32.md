# With quick blocks, an election waited for a dead winner for good

K32. Found by a model that read e266838b against its brief, and wrote none of the code.

**How it showed.** A base block whose winner was dead, mute or declining opened no turn. The acting producer kept the job, even if it was not a standing one.

**The cause.** f31b73ea had signers wait for the winner's answer to a probe, and deleted the wait of three slacks with its test.

| Option | Verdict |
|---|---|
| Elect the winner after three slacks, as before | No. That stops a producer that works, against E410, and forces the job on a starved winner that has declined. A dead winner's turn leaves nothing in the chain anyway. |
| Elect the next in the ranking | No. Every node would take that mandate for a proof that signers lied. |
| **Ask for the hand-off that would have followed, and hand it over** | **Built,** in `forfeit.go`. The chain looks as it does with 2 s blocks, and has no gap. |

**Measured** with whole nodes in simulated time, in five regions, with three producers and a frozen winner. In two runs the longest gaps between blocks were 230 and 251 ms, and the longest waits 381 and 383 ms.

**What is left.** Signers may not skip a rung, since a producer that has restarted counts on that to tell which turns it may have led. So if the next in the ring cannot lead either, a standing producer keeps the job, and that base block opens no turn. In a ring of two that is the usual case, and a hand-off would only come back to the same producer. An outsider loses the job all the same, which then costs an ordinary hand-off.

**The tests:** `TestAnElectionWaitsAWhileForAWinnerThatCannotLeadAndThenGoesToTheRing` and `TestAForfeitIsHandedOverOnlyWhileBlocksFlow`.
