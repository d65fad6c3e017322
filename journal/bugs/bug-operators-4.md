# A stranger could switch the chain to signers that were not running

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Two approved newcomers never started. Somebody with no key gave the public approvals to a gateway, and the chain stopped for good.

**Cause.** Only the command `submit` asked whether the next set was ready. Nodes took any approved switch at once, and deposed a producer that left it out.

**Fix.** Signers keep asking the next set, and vouch to the producers while it could sign. A producer includes the switch only while a quorum vouches, a signer misses it only while it vouches, and a signer asks once more before it pledges. [The protocol](../../docs/protocol/finality.md#changing-the-signers) has the rules. They cover a new rule version too. Nodes hold up to eight approved switches, so that one that waits cannot keep out the one that would cancel it.

A first design had producers and signers each ask once, for themselves. If the next set died between the two, signers ended every turn for ever. It also kept the block's verdict from the rules, so a signer could not sign a block that the others had locked.

That fix had three flaws. A stranger could still submit [a change that left no gateway or standing producer running](bug-operators-11.md). And a producer whose turn had failed
left the switch out of every later block at that height. Signers whose disks are full vote on no other block, so they could never hand over. It now tries with and without the switch in turn.
Last, a gateway sent a switch to every signer each time that it was offered, so one that waited let a stranger flood them. It now does so at most once a second.

**Test.** `internal/node/nextset_test.go`: a set that is absent, a hostile producer, a set that dies at either moment, a producer that censors, and signers that vouch falsely. `TestFullSignersCanStillHandOverToOneWithRoom`, `TestAStrangerCannotHaveAGatewayFloodTheSignersWithASwitch`.

**Cost.** A switch of signers takes up to half a second and a round trip longer. `--force` no longer forces it. While one waits, each signer calls each next signer twice a second. There is a new frame, `0x52`. If the next set dies just after the vouches, one turn is lost.

**Later.** Liars can ask to end a turn for a switch without vouching for it. If one honest signer cannot reach the next set, no honest producer includes the switch, and the other signers and the liars end every turn as `censored`.
Blocks go on, but each such turn counted as a failure that more time might cure, so a hostile producer's slack rose to 16 s. Those turns now count as one together, as backlogs do: `TestASwitchThatIsLeftOutDoublesTheSlackOnlyOnce`.

That still left a hand-off for every block, 18 in 30 s, until that signer reached the next set. A hostile producer got a turn in each lap. Now signers end turns for a switch for one lap of the ranking, and then not again until a minute
has passed since the first, or there is an election, or the next set has gone and come back. `TestASwitchThatNoProducerMayIncludeCostsOneLapOfHandOffsAMinute` and
`TestAfterALapThatLeftASwitchOutOnlyTimeOrNewsEndsATurnForIt` show it. The cost: once every producer has had a turn without including a switch, a hostile one that then has the job can hold the switch up for the rest of that minute. That is [a known issue](../../docs/known-issues.md).
`TestAProducerThatLeavesASwitchOutLosesItsTurnThoughOthersHaveLeftItOut` is expected to fail: such a producer still has its turn after 30 s, where 6 s cost each of the others theirs.

**No other limit cures that.** Say that A has the job after the lap, and B is next. Either A is hostile and B would include the switch, or A is honest, lacks a quorum's vouches, and B is hostile. A signer sees the same in both cases.
So the time that it leaves to A is both how long a switch can wait and how often a hostile B gets a turn. We tried giving each standing producer an equal share of the minute. That test then passed, and with two producers a turn lasted 30 s.
But a producer that lost every turn to a complaint got the job 10 times in five minutes, where it now gets it 5 times. Each such turn can delay wallets, and a switch that waits delays none, so the rule is not kept.
To show signers the vouches would not help, since liars could vouch to them and not to the producers.

In 24 runs of whole nodes, the heir of half the weight was stopped, wiped and started at random moments while producers and signers restarted. Blocks went on without it, and each switch took effect in the end.

In 40 more runs the heir could also be wiped after the switch block was signed. Blocks stopped in exactly the 18 runs where it was. That is [a lost quorum](../../docs/operate/recover.md#a-lost-quorum), as in any set that loses the votes
of half its weight. Each time the heir raised `start_blocked`, and blocks went on once the loss was accepted: `TestASetThatLosesItsVotesJustAfterTheSwitchSaysSoAndGoesOnOnceThatIsAccepted`.
