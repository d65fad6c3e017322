# Dating blocks by the signers' clocks

**The problem.** A date was its producer's clock. If signers refused it, the producer added intervals to the parent's date. Testers showed five ways in which that let dates fall 30 s behind, where wallets refuse proofs, or stopped blocks.

**Chosen.** A producer dates by the latest time that over 60% of the weight has reached. A signer accepts what its own clock, or 40% of the weight, would accept. That includes an honest clock, so liars cannot push dates ahead. The first bound was over 30%, which [was wrong](bugs/bug-72e50e95-later-1.md).

| Option | Why not |
|---|---|
| The parent's date plus elapsed time | A restart loses the outage. |
| The median of the clocks | Liars report fast clocks and then stay mute, and a slow signer that is needed refuses. |
| Refusing old dates | Signers with fast clocks then stop blocks. That rule is gone, and an old date ends the turn instead. |
| Every signer reports to all, each second | That is a million messages a second among a thousand signers, for a rare fault. |
| **A signer reports when a date is over 5 s from its clock** | Chosen. A calm network sends nothing. |

The options were reasoned, and only the last was built.

**Costs.** A producer with a fast clock loses one turn before it knows. While some signer's clock is wrong, that signer and each other one exchange a message every 5 s.
Which blocks are valid does not change, so there is no new rule version. Earlier nodes ignore the new frame, and send none.

**What is left.** If slow, lying and absent signers hold 40%, dates may follow the slow ones. If over 60% is fast, dates now follow those too, and later wait for real time. Nobody can tell which clocks are right.
