# A backlog that was retried in no order was held to a trickle

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** While a flood filled blocks, a sender sent each refused batch again by itself, so that its nonces came in no order. In 20 blocks it had 175 transfers confirmed, where its fair part was 2,400.

**Cause.** Its share of the gateway fills with late nonces, which cannot execute yet. Each round of retries then gets in only the few that fill the first hole.

**Fix.** A client that holds all the queued transfers that it may gets one more share, only for nonces near its sender's next. The less of that share is left, the nearer they must be, so far nonces cannot fill it.
The same sender now has 2,400 confirmed. Nothing is evicted: [earlier work](../refused-work.md#left-out) let an early nonce take the place of a late one, against the promise that what a gateway has accepted is paid.

**Test.** `TestABacklogThatIsRetriedInAnyOrderStillDrains` and `TestNoncesNearARunWinOneMoreShareHoweverManyAccountsTheyAreOf`. By hand, the client also got its fair part with up to six accounts,
with batches of 1 to 100, and with half of its backlog queued before blocks were full.

**Cost.** While blocks are full, a client can hold three shares of an outbox behind gaps, where it could hold two.

**A flaw of that fix.** A client that held nothing yet had its extra share counted afresh for each transfer, so its first batch could queue all its 8,192, however small a share was. It is now counted through the batch.
`TestAClientThatHoldsNothingYetQueuesNoMoreThanThreeSharesInOneBatch` shows it. The bound on memory was never at risk: queued transfers are admitted only to half of an outbox.
