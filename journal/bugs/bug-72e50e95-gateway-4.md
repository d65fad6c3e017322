# SIGTERM in an outage answered none of the waits that were sent again

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** Fifty wallets had sent their payments again during a stall. The gateway stopped, and closed their connections with no reply.

**Cause.** Such waits sleep in a backlog's groups, which only a new state woke.

**Fix.** A stop wakes them too, and no wait joins a group after it.

**Test.** `TestAStopAnswersTheWaitsOfABacklog`.

**Cost.** None.
