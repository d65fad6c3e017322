# A repeated `freeze --wait final` never ended

- **Id:** what was left of [apps-12](bug-72e50e95-apps-12.md). Found by a model that tested the clients, and wrote none of the code.
- **How it showed:** Each run waited for its own transfer, so runs that were shorter than finality all exited with 2.
- **Cause:** To end at an earlier freeze, a run must prove that no unfreeze lies between, and a gateway can hide one from a history.
- **Fix:** The freezer's proven nonce bounds how many transfers it has sent since any one of them. If receipts account for all, and all are of one kind and under the present settings, the run waits for the oldest with the same account and memo. That holds under every rule version, and from any machine.
- **Tests:** `TestARepeatedFreezeEndsOnceTheFirstIsFinal`, and `TestARepeatedFreezeOrUnfreezeEndsAtAnEarlierOneOnlyIfNothingLiesBetween`, with lying histories.
- **Cost:** A run that waits for an anchor reads the freezer's history, and a repeat up to 5,000 receipts, for at most 10 s.
- **The fee stays.** A run that sent nothing would leave [the next turn](../../docs/protocol/refs.md#freezes-take-turns) free. An unfreeze that another machine had given up could then be confirmed after `freeze` had exited with 0. No proof shows that nothing is pending, and a note on this machine knows nothing of others. A released thief costs more than a fee. `admit` already pays nothing for an account that can send.
