# A backlog that is retried in no order is held to a trickle (open)

**How it showed.** While a flood filled blocks, a sender sent each refused batch again by itself, so that its nonces came in no order. In 20 blocks it had 175 transfers confirmed, where its fair part was 2,400.

**Cause.** Its share of the gateway fills with late nonces, which cannot execute yet. Each round of retries then gets in only the few that fill the first hole.

**What was tried.** [Earlier work](refused-work.md#left-out) let an earlier nonce take the place of its sender's last one. That evicts transfers which a gateway has accepted, against the promise that those are paid. Nothing else has been tried.

**Test.** `TestABacklogThatIsRetriedInAnyOrderStillDrains`, which is expected to fail.
