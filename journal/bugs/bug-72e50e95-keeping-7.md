# A cut of the last balances released a frozen account

**Found by** a model that tried to break the fix of [operators-4](bug-72e50e95-operators-4.md), and wrote none of it.

**How it showed.** The file was cut just before its last row's `,frozen`. `genesis` advised `--expect-total`, the total was right, and the account opened unfrozen.

**Cause.** A total vouches for money, and not for a state. For the same reason, a cut could take an empty frozen account off the end.

**Fix.** No total excuses a missing last line end in last balances, or in any file with a frozen account. Frozen accounts are now written first.

**Test.** `TestNoCutOfTheLastBalancesReleasesAFrozenAccount`.

**Cost.** One more pass over the accounts.
