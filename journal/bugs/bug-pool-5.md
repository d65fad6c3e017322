# With blocks slower than 4 s, a gateway was not owed its promised rate

**Found by** a reviewer of commit 59b8f94.

**How it showed.** With 5 s blocks, a producer that filled blocks with its own transfers held a gateway to 80% of its promise. Waits rose to 15 s, and the gateway had no cause to complain.

**Cause.** At most 4 s of the rate could be owed at once, which is less than one such block is promised.

**Fix.** That depth, and the burst that a producer accepts as owed, grow with any interval above 2 s.

**Test.** `TestThePromisedRateIsOwedAtEveryBlockInterval`.

**Cost.** None with blocks of 2 s or less.

**A sibling.** While blocks were full, an outbox had room for only 8 s of the promised rate until a block had taken more. With 10 s blocks it so refused a client that kept to that rate.
The room now grows with the interval too. `TestThePromisedRateIsNotRefusedAtAnyBlockInterval` shows it.
