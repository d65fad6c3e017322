# With quick blocks, a censor could hold a payment for over 8 s

K33. Found by [a model that tried to break the hand-offs](../breaking-the-hand-offs.md), and wrote none of the code. 792f9efc had allowed 8 s. There were two ways.

## Beside a slow producer

One of two producers leaves every transfer out for 16 s, and the other's syncs are slow. We had guessed that the censor's allowance for an overload was to blame. A trace showed that the honest producer failed turn after turn, in three ways:

- Its tip was 10 to 19 blocks behind, and it needed 1.2 s to hold the last. Signers gave it 0.9 s. The slack never grew, since the censor made a block in every lap.
- It stopped waiting for the signers' lock, made a proposal that all of them refused, and had to resign.
- It resigned at once for lagging.

The longest wait in seconds, least to most, over ten runs of whole nodes in simulated time:

| | Syncs of 200 ms | Of 300 ms |
|---|---|---|
| Before | 1.9 to 12.5 | 2.6 to 15.0 |
| Twice the slack at its second try, and no proposal while locks lie above its window | 1.8 to 7.3 | 5.1 to 8.1 |
| The same at its first try | 2.1 to 10.6 | 2.9 to 11.8 |
| No proposal that every quorum would refuse, and no resigning to the censor | 2.0 to 2.6 | 2.6 to 12.9 |
| **That, and twice the slack at its first try** | **1.9 to 2.6** | **2.5 to 7.6** |

In 70 more runs with syncs of 200 ms, 66 had at most 2.6 s and four had 5.3 s, which we did not trace. Only a ring of two has these rules, and only on several gateways' complaints. In a longer one, hostile producers in a row would each add 1.25 s to one wait.

Our first rule for refusals went by the last lock that each signer had ever reported. That would have stopped the chain once signers had given a lost block up. It now goes by their last reports in the turn.

## After an outage

A gateway's ceiling began at the backlog's wait, so a minute's outage excused 31 s. An overload kept a producer for 15 to 24 s. Now no transfer waits for seven slacks of one rung without a complaint, and an overload's allowance ends after eight. On real processes, in one run after an outage of 40 s, a censor amid a flood kept its turn for 7.2 s.

We did not build a test of the order in which a gateway is served. A censor can keep the order and serve slowly, and an honest producer lets wallets pass a bulk sender.

**The cost.** A drain whose waits stay over 7 s has a hand-off every 7 s, and an overload one every 8 s, where it had one in 15. A backlog of 10 s that falls by three quarters of a second in each costs none. That was not measured at full size.

**The two tests of overloads that 8cae83f0 deleted** are back at the gateway, where the rule now is. One demanded that the job move within nine slacks, and `TestHoweverShortItsWaitsAnOverloadMovesTheJobInTheLongestSlack` demands eight. The other let no overload excuse a wait of 2.4 s. That [bred hand-offs](../hand-offs-that-breed.md), so the 2.4 s stay on top of the wait that a successor finds, within the seven slacks. `TestAnOverloadCostsOneLapAndThenFewHandOffs` demanded that a producer keep the job for over 16 slacks, and now demands seven.

**The tests:** those, `TestNoBacklogExcusesACensorForTheLongestSlack`, `TestNoOutageExcusesACensorForTheLongestSlack`, the two in `lasthope_test.go`, and `TestInSimulatedTimeACensorBesideASlowProducerHoldsNoPaymentForLong`.
