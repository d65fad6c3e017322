# A wallet could spend the fee that it needed to fill a gap

**Found by** a tester of the clients, reading the code.

**How it showed.** Two payments expired, and a third waited behind them. The wallet then signed a payment of all that it had free, which took the first gap. The second gap's filler paid its fee out of the third payment's money, so that payment stayed pending until funds came, and held up every later one.

**Cause.** The wallet set money aside for its open payments, but not for the fillers that those needed.

**Fix.** In Go and TypeScript, an order must also leave the least fee for each gap that it does not fill.

**Test.** `TestAWalletKeepsTheFeesOfTheGapsThatItMustFill`, and its twin in `prices.test.ts`.
