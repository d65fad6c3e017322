# What "the median of the last six burns" had to mean

The rule leaves three things open. Each was settled by reasoning, and has a test.

- **Six has no middle.** With the mean of the middle two, a producer that bids 1,000 and then 2^60 in a young
  chain would weigh half of the huge burn. The lower of the two gives it 1,000. The price is that a newcomer
  needs four bids in the window before it weighs more than 1.
- **Anyone can post a copy of a signed commitment.** So copies add nothing (a block counts a producer's largest
  burn, not their sum), a commitment six or more blocks late is ignored, and a producer's address comes from
  the commitment meant for the highest block, not from the one that landed last.
- **A miner picks the order of commitments.** Weights are laid out in order of key, so the order changes nothing.

In 20,000 draws, weights of 1, 2, 3 and 14 won 972, 1,994, 3,058 and 13,976 times (`TestWinsFollowWeight`).
