# A country at full size, again

[The first runs](a-country-at-full-size.md) missed with a silent producer and in a storm of reads, and collapsed at the ceiling. Since then hand-offs no longer breed (9e7f5feb, 81ab7a18),
pools no longer fill with transfers that wait for a nonce (5ffb788f, c534c4a8), and a gateway queues proven reads. Each was shown on one machine of 32 cores, which holds neither 40 signers at the ceiling nor 200 at a country's rate.

## The questions, written before the runs

1. Do 40 signers in five regions now hold 250,000 transfers a second for three minutes, with 30% of the weight mute and a p99 under 4 s? If they do, do 200?
2. Do 200 signers with 40 million accounts now meet every scene of `bench/country`, on links of 1 Gbit/s?
