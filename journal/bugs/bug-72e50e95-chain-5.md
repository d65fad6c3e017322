# After dates were ahead, a receipt that was buried after its signers retired still verified

- **Found by** a model that tested the chain, and wrote none of it.
- **How it showed:** All clocks were an hour ahead for 10 s, and the signers then changed. `verify` took an honest receipt that became final only afterwards. So retired keys could probably forge one for that hour.
- **Cause:** The verifier compares base blocks' dates with the switch block's, and dates never fall.
- **Fix:** A signer neither vouches nor pledges for a change of signers while the tip is dated over six base intervals after its clock. That protects every client, released ones too. A smaller lead is harmless, since retired keys are guarded for that long.
- **Test:** `TestSignersDoNotRetireInABlockThatIsDatedFarAhead`.
- **Cost:** Such a change waits for real time, even one that removes a stolen key. At first [one slow clock](bug-72e50e95-nodes-2.md) could hold it up too.

**Mending the verifier was weighed.** Its own clock bounds the date only until real time gets there. The switch block's turn names a base block, but a turn after a hand-off names none, and a tenure can outlast any number of base blocks. The anchor of the switch would be a sound bound, but no stored list of signers has it.

**Clocks that are fast at the change itself** still got past that fix, if they had 40% of the weight. But the dates that a verifier compares with the switch's come from the simulator's clock, and signers can read that clock: it has reached the date of its tip, plus the time since that tip came. So a change of signers now also waits while the tip is dated over six base intervals after that. On real processes, with every signer and producer 70 s fast, the change had gone through in 5 s. It now waited, with `future_tip` and payments going on, and went through once the dates were right.
`TestSignersWhoseClocksAreAllAheadOfTheSimulatorsDoNotRetire` shows it.

The cost is that a base role whose clock is over six intervals slow holds up a change of signers until that clock is set. Signers cannot tell that from their own clocks being fast, and its early dates would let retired keys forge in just the same way.
In `TestASlowClockHoldsUpNoChangeOfSigners`, the simulator had shared the signer's slow clock. It now agrees with the chain's dates, there and in the first fix's test, so that both still try only the signers' clocks.

**Open:** On Bitcoin, or while the base role is down, there is no second clock. Miners' dates may be two hours out, and a Bitcoin node may lag. To wait for a base role that is down would keep a stolen key in office for the whole outage. The script in `test/openbugs` now stops the base role for the change. Signers also go by the block before the switch, so by reading, clocks that leap between the two get past them.
To close those takes new lists of signers, in all three clients.

**Closed under rule version 4.** [Trust in retired keys now goes by base heights](../signed-status.md). The script holds there, and no list of signers had to change.
