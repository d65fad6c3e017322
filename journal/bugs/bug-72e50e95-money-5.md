# Frozen money was left out of a new network, with no warning

**Found by** a model that tested the rules of money, and wrote none of them.

**How it showed.** An account with 5,000 USD was frozen. The supply of the network that was founded from the last balances was short by that much.

This is the same bug as [operators-4](bug-72e50e95-operators-4.md), which has its cause, fix and tests.
