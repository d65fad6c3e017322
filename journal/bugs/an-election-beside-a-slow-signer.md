# Beside a slow signer, an election can cost a hand-off

**Open.** The drill `slow-signers` showed it in simulated time, in a whole run of the checks: a p99 of 5,023 ms against 4,500.

| Code | Runs that missed | The worst p99 |
|---|---|---|
| 91aa2364 | 4 of 169 | 4,927 ms |
| 0815fdc3 | 8 of 172 | 5,311 ms |

So it is older than the bounds on elections and censors. The runs are too few to say whether those made it commoner. The median p99 is 3.2 s in both.

**What the one log that we read shows.** The election ended a turn with a block half checked. Both gateways then complained of the winner, which resigned 1.6 s later. We have not traced why. The test is as it was.
