# Signers that vouched and did not pledge let a block through only every 19 s

**How it showed.** `TestSignersThatVouchAndDoNotPledgeCannotStopBlocks` missed its 60 s for three blocks in 8 of 20 runs, once a new network began with a hand-off.
Left running, it gave one block every 19 to 30 s for as long as the liars liked, in either kind of turn.

**Cause.** A producer whose turn had failed with a switch left it out of one block only. So every producer failed once between any two blocks, and those failures kept the slack doubled.

**Fix.** When the same switch fails a producer a second time, it leaves it out for a minute, which is how long a failure counts. If no block comes without the switch either,
it tries it again at once, as before.

**Test.** That test now plays both kinds of turn, with its first limit. It then asks for ten more blocks in a minute, and for the switch once the next set runs.

**Cost.** A switch can come a minute later, if it has failed every standing producer twice. That minute and [the signers' own](bug-operators-4.md) can add up if another standing producer is hostile:
in 24 such runs of whole nodes, the switch came at most 95 s after its signers had started.

**Still open.** The first two rounds of failures held a block for up to 11 and 19 s, with two standing producers. After those, two blocks in each minute take 4.4 s.
`TestSignersThatVouchAndDoNotPledgeKeepNoWalletWaitingLong` is expected to fail. A minute's pause after the first failure would spare the second round. But any honest accident during a switch would then delay
it by that minute, and each standing producer would still fail once. No producer may go by another's failure, since a hostile one could then keep any switch out.
