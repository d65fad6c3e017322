# Holding the ceiling across regions

[Before](a-country-again.md#the-ceiling-150000-and-not-250000), 40 signers in five regions fell behind at 250,000 transfers a second, and then carried 170,000 to 190,000 with idle cores.

## The questions, written before the runs

One machine of 32 cores cannot carry that rate with five gateways and signers in five regions, and simulated time does not see what work costs.

1. With the larger outbox, does that network recover? If not, is a producer held back by its window, by its pool's lock, or by an empty pool?
2. Does it hold 250,000 for three minutes with a p99 under 4 s? If not, what rate does it hold? If so, do 200 signers?
3. Do 200 signers with 40 million accounts meet every scene of `bench/country` on the final code, on links of 1 Gbit/s?
