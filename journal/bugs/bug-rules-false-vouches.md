# Signers that vouched and did not pledge let a block through only every 19 s

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** `TestSignersThatVouchAndDoNotPledgeCannotStopBlocks` missed its 60 s for three blocks in 8 of 20 runs, once a new network began with a hand-off.
Left running, it gave one block every 19 to 30 s for as long as the liars liked, in either kind of turn.

**Cause.** A producer whose turn had failed with a switch left it out of one block only. So every producer failed once between any two blocks, and those failures kept the slack doubled.

**Fix.** When the same switch fails a producer a second time, it leaves it out for a minute, which is how long a failure counts. If no block comes without the switch either,
it tries it again at once, as before.

**Test.** That test now plays both kinds of turn, with its first limit. It then asks for ten more blocks in a minute, and for the switch once the next set runs.

**Cost.** A switch can come a minute later, if it has failed every standing producer twice. That minute and [the signers' own](bug-operators-4.md) can add up if another standing producer is hostile:
in 24 such runs of whole nodes, the switch came at most 95 s after its signers had started.

## What is still open

With [the ring](../ring.md), a round takes 6.9 s with two standing producers, and the test that is named below passes. These figures are from before it.

Each of the first two rounds of failures holds a block up for as much as 11 s, with two standing producers. The second took 19 s until [such failures doubled the slack only once](bug-rules-one-switch-keeps-another-out.md#each-switch-doubled-the-slack-again).
With whole nodes in simulated time, the second round took 10.9 s with two standing producers, 15.5 s with three and 20 s with four, which is the most that a network may have. After those, one block in each minute for each producer takes 4.4 s, or fewer take longer.
Each further false switch adds a round, and with several a hold of 10.9 s came again in later minutes.
`TestSignersThatVouchAndDoNotPledgeKeepNoWalletWaitingLong` is expected to fail.

A round is long because every producer tries the switch in its hand-off's first block. We built the other way: that block has no switch, and signers give a hand-off two blocks before they miss one.
That test then passed, and no block took over 6.4 s, but for 10.9 s now and then among elections. It is not kept, because only a first block has a grace against complaints. A lying gateway complained as each second block was sealed,
and with one hostile producer it kept a ready switch out for the whole minute of the run, with no false vouch at all. `TestAHostileProducerAndALyingGatewayCannotKeepASwitchOut` now guards against that.

A grace for the second block would close that hole. But a hostile producer would get the grace too, so by arithmetic it could hold wallets up for 17 s, where it now gets 11 s.
A minute's pause after the first failure would spare the second round and not the first, and any honest accident during a switch would then delay it by that minute.
