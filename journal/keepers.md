# When signers may drop a block

**The problem.** Signers dropped a block once all the listed gateways but one had archived it. So two lying gateways of three could lose it
([storage-4](bugs/bug-storage-4.md)), and `TestTwoLyingGatewaysOfThreeCannotMakeASignerDropABlock` failed. With one gateway, or one shared bucket, history also went down to a single copy, and nothing said so.

**A wrong guess.** That page proves that no fix is possible. It assumes that one dead gateway of three must stop nothing, which is a promise about time, and such a promise gives way to one about data.

| Option | For | Against |
|---|---|---|
| All gateways but one, as in 82e19f7 | One may die | Two liars lose data. Signers had to infer the bucket of a dead gateway, which took 137 lines, a file and [a bug of its own](bugs/bug-storage-dead-gateway-moved.md). |
| Every listed gateway | One honest gateway saves a block | A gateway that is dead cannot say that it keeps nothing, so it holds the signers too. |
| **Every keeper, named in the settings** | The same, and a dead gateway that is no keeper holds nobody | It needs a rule version. |
| Audits of the buckets (not built) | | A liar deletes the block after the audit. |
| An erasure-coded share at each signer (not built) | It trusts no gateway | By calculation, 1.2 GB a day for ever at each of 200 signers, at 5,000 transfers a second. Shares must be dealt again at each switch. |

**Chosen:** the third from rule version 2, and the second until a network switches. `decideRelease` is the whole rule.
Settings name at least two keepers or none. Under version 1 one bucket is still enough, or an upgrade would begin to fill the disks of a network that has only one.

Settings cannot show that buckets are separate. So `settings submit` asks new keepers, and signers ask before each release. Each bucket has a random name, which changes when a gateway starts on it.
Two names count as two buckets only once both have been given twice running. A keeper can lie about its name, so two copies need two honest keepers; one copy needs one.

## What it costs

These follow from the rule, and were not timed. No payment waits for it.

- **One dead keeper fills the signers' disks,** at the chain's own rate: about 70 GB a day at 5,000 transfers a second, and 420 GB at 30,000. Payments stop when they are full, until it is back or no longer named.
  Before, one of three or more could die. That change also reaches a network of version 1 whose gateways share a bucket.
- **A network of version 2 with fewer than two buckets drops nothing,** and its signers' disks grow at that rate.
- **A second bucket** doubles the price of storing history.

**Tests.** `TestASignerReleasesOnlyWhatEveryKeeperHas`, `TestNoLiarsMakeASignerDropWhatOneHonestKeeperLacks`, `TestADeadGatewayThatIsNoKeeperHoldsNobodyUp`,
`TestKeepersWithOneBucketBetweenThemLetASignerDropNothing`, `TestUnderTheFirstRulesOneBucketIsEnough`, `TestFullSignersVoteOnAChangeOfKeepersAsTheyDoOnUnlistingAGateway`.
