# After dates were ahead, a receipt that was buried after its signers retired still verifies

**Found by** a model that tested the chain, and wrote none of it.

**How it showed.** All clocks were an hour ahead for 10 s, and the signers then changed. `verify` took an honest receipt that became final only afterwards. So retired keys could probably forge one for that hour.

**Cause.** The verifier compares base blocks' dates with the switch block's.

**Fix.** None yet. The verifier's own clock would bound the date only until real time gets there. A sound bound is the base block that anchors the switch, which lists of signers do not hold, in any of the three clients.

**Test.** Its script in `test/openbugs`.

**Cost.** It is open.
