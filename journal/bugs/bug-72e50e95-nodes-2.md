# One slow clock kept a dead signer from being removed

- **Found by** a model that tried to break the newest fixes, and wrote none of them.
- **How it showed:** Of four signers, one was dead and one five minutes slow. Dates were right, but the change never came.
- **Cause:** [The fix of chain-5](bug-72e50e95-chain-5.md) went by each signer's own clock alone.
- **Fix:** A signer that finds the date ahead asks the others, and gives way to 40% of the weight.
- **Test:** `TestASlowClockHoldsUpNoChangeOfSigners`.
- **Cost:** Fast clocks on 40% of the weight at the change itself now bring chain-5 back, where it took 70%.
