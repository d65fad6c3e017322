# Testing the redesigns

Each redesign was read for its weakest points, apart from its writing, and those were then tried. Every time below is simulated.

## Stripes

**Found: a producer's junk outlasts its turn.** An owner passes on up to three full blocks of well-coded junk, and that allowance comes back at each height. Its frames then stay in the queues of its links after their height has passed.
With 14 signers on 100 Mbit/s and 3,000 transfers a second, a producer on 250 Mbit/s did this for 8 s (`bad_stripes tactic=swamp`) and was killed. Three runs then had a p99 of 3.7 to 4.1 s, and two had 2 and 5 more hand-offs. Those two had not recovered 24 s later.
Without the junk, the same death left a p99 of 2.65 s and no later hand-off. The first try showed nothing: on a link as slow as the signers', the liar choked itself and lost its turn at once. [The fix](stripes.md#what-attacks-showed) withdraws those frames.
