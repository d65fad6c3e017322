# After dates were ahead, a receipt that was buried after its signers retired still verified

- **Found by** a model that tested the chain, and wrote none of it.
- **How it showed:** All clocks were an hour ahead for 10 s, and the signers then changed. `verify` took an honest receipt that became final only afterwards. So retired keys could probably forge one for that hour.
- **Cause:** The verifier compares base blocks' dates with the switch block's, and dates never fall.
- **Fix:** A signer neither vouches nor pledges for a change of signers while the tip is dated over six base intervals after its clock. That protects every client, released ones too. A smaller lead is harmless, since retired keys are guarded for that long.
- **Test:** `TestSignersDoNotRetireInABlockThatIsDatedFarAhead`.
- **Cost:** Such a change waits for real time, even one that removes a stolen key. At first [one slow clock](bug-72e50e95-nodes-2.md) could hold it up too.

**Mending the verifier was weighed.** Its own clock bounds the date only until real time gets there. The switch block's turn names a base block, but a turn after a hand-off names none, and a tenure can outlast any number of base blocks. The anchor of the switch would be a sound bound, but no stored list of signers has it.

**Open:** 40% of the weight may have fast clocks at the change itself. The script in `test/openbugs` now plays that. It takes new lists of signers, in all three clients.
