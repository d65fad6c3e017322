# An adversary that searches

100,000 seeds had passed on rules that one producer could stall for ever. The simulator's liars did not time their moves, it had no
transfers, and three blocks in a minute counted as progress. Scripts of the known attacks would only show that those are mended. So
`internal/lab/sim` now has wallets, and an adversary that looks for whatever keeps them waiting longest.

    quillway simulate attack outsiders --plays 25000 --seconds 18 --out worst.json
    quillway simulate replay worst.json --trace | grep -v '<-'

All times here are simulated. Every search, with its command and the attack that it found, is in [bench/results/search](../bench/results/search).

## How it works

The adversary's nodes do not run the rules. It sees every honest node's state as it changes, and can say any of some twenty things: a
heartbeat, a proposal, a block's body, votes, each certificate or mandate that it has the votes for, a complaint, and so on. It can close
links, choose the age of what its blocks leave out, date them ahead, and bring a base block forward. A strategy gives each thing an audience,
and has up to 16 rules of the form "so long after this happens, if that holds, say this to those". No move knows an attack.

The search mutates and crosses strategies, starting from one that behaves and one that is silent. It keeps the best of each *kind* of run:
how many honest turns, how many blocks and turns in a row of its own, and how much weight asked for a turn of its own. A play takes about 25 ms.

Two guesses were wrong. With the mean wait to break ties, a search for gaps between blocks found only throttling. And with kinds that did
not count the weight of readies, a lone producer got a gap of 9.7 s from the first design in 10,000 plays: the stall pays nothing until it is whole.

**What it leaves out.** It cannot delay honest messages, forge, or crash an honest node. There are five signers, one of them with 30%, and
trips take up to 30, 110 or 150 ms. A block holds any backlog and takes no time to check. A search proves no bound: seeds differ by a second or
more, and a search that finds nothing may have been unlucky, as the next table shows.

## Does it find what is known?

The first design, at 3fbd4a1, whose rules are those of c750059:

| Attack | Found |
|---|---|
| One producer stalls a tenure, with every signer honest | Gaps of 34, 17 and 38 s in runs of 40 s, from three searches of 40,000 plays. It gathers some signers' readies and then the others', and overtakes its honest successor. With 30% helping, the whole 40 s in 5,000 plays. |
| It keeps the job through lost elections | Through all six of a 120 s run, by taking the rung above each winner, in one search of 10,000 plays made just before that commit. Three searches at the commit reached only 39 to 59 s, the best through one election. |
| It throttles | Nothing confirmed in 600 s, within 1,000 plays. |

A first draft of the second design was never committed. It was applied to 3fbd4a1 with switches that mend each of its three stalls, and searched
with two mended at a time. The figure is the longest gap in a run of 120 s.

| Mistake left in | Arena | Gap | With all three mended |
|---|---|---|---|
| Only tellers make a mandate for another's turn | `accomplices` | 119 s, and for ever on replay | 15 s |
| Every base block begins an election | `flurry` | 56 s | 13 s |
| The slack grows with every failed turn | `hostile-heal` | 120 s | not run |

## What it found in the second design

| At | Attack | p99 | Mended by |
|---|---|---|---|
| 409506d | Two hostile standing producers: an honest gateway's word is used up on the first, and the second starves it. | the whole run | Its word also counts within the first lap, and after a minute (8e49bf3). |
| 409506d | After a partition, one signer is locked and the liars abstain, so an honest producer waits out a doubled slack. | 17 s to a block | It resigns after 0.5 s (8e49bf3). |
| Before 8e49bf3 | It proposes an old block again, which restarts its clock and is not yet "its own block". An election cuts its successor off after that block. | 10.4 s | A hand-off's grace ends after 3.5 s; an election waits for a block of the turn itself (8e49bf3). |
| 38f4fa2 | Outsiders hold an election's mandate back, cut an honest hand-off short with it, and slip in an empty block. | 9.1 s | A bidder that is elected during a backlog is passed over, and gets no pledge (e407ace): 7.1 s. |
| e407ace | Its last, empty block keeps its successor waiting an interval. | 7.1 s | A hand-off's first block need not keep the interval (619b659): 6.6 s. |

A held mandate cannot be prevented. Signers see a base block at different moments, so the liars' 30% can always complete a quorum that the
honest have begun, when it suits them. Having the rest join once enough have asked only moves the threshold.

**A hostile standing producer could get two turns in a row across an election.** It ran up a backlog, an honest winner answered for
that at once, and the hostile one might be next in the new ranking. That gave a p99 of 9.7 s with four standing producers, and 10.7 s with two.
We tried giving a standing winner a first block's grace unless it was the incumbent (8e49bf3, removed in c1ab258). The search made someone else
the incumbent first and got a longest wait of 10.6 s; without the rule it got 8.7 s, and then 11.3 s once it could time base blocks. Every variant that
we thought of had such a way round, so the simpler rule stayed for a while.

### Five more rules, one kept

They are at ddb8501, behind a switch, and the runs are in [two-turns.txt](../bench/results/search/two-turns.txt). The *suspect* is the last producer
whose turn made a block, lasted over 2 s, or was a failed hand-off.

| Rule | Result |
|---|---|
| In a backlog, pass over whoever held the last hand-off before the election | The saved attacks still get 9.7 and 9.5 s: an honest hand-off that is cut short takes the blame. |
| In a backlog, pass over the suspect | It beats both saved attacks, but a fresh search with two standing producers got 14.2 s. |
| Say no election ready just after a complaint | It beats both, but not `loser` (8.6 s), and a liar could put elections off. Not searched afresh. |
| Forget failures on losing the quorum | No change to the 21 s after a partition: there the producers are cut off, and the signers keep their quorum. |
| A standing winner gets a hand-off's grace, unless it is the suspect (4229e55) | Better in most arenas, and worse in `insider`. |

The last came closest, and 200,000 seeds passed with it. These are the worst p99s of fresh searches:

| Arena | Without | With that grace |
|---|---|---|
| `bidder`, four standing | 9.7 s | 7.5 s |
| `bidder`, two standing | 10.7 s | 7.7 s |
| `loser` | 8.6 s | 5.8 s |
| `accomplices` | 28.7 s | 25.3 s |
| `insider` | 8.2 s | **8.9 s** |

In `insider` the attacker uses just under 2 s of a hand-off, and then opens its own election, which it has held back, for a new grace. We took the grace
out for that (f82c562), and put it back (e800ad4), since it lowers the worst of all.

### Closing the ways round the grace

Each row builds on the one above. The figures are the worst p99s of fresh searches, which are in [grace.txt](../bench/results/search/grace.txt).

| Rule | `insider` | `bidder`, two standing | What the search then did |
|---|---|---|---|
| A producer that succeeds itself keeps its clock (88cadd7) | 8.3 s | 10.5 s | It slipped in a block as the suspect. And it put a moment of an honest turn between two elections of its own. |
| The suspect is passed over if it wins in a backlog (not committed alone) | 7.3 s | 9.7 s | A lying gateway complained to only some signers: too few to end an honest winner's turn, and enough to stop its blocks for 4 s. |
| Pledges are withheld for a second at most (a5d902e) | 7.0 s | 9.3 s | The miss below. The 10.5 s attack still got 10.4 s. |
| All of a winner's earlier turns count against its grace (not committed) | 7.8 s | 8.5 s | Dropped on reasoning: an honest incumbent would lose its grace too. |
| Only its turns without a block count (5ee460e, kept) | 7.8 s | 9.3 s | The miss below. |

The second row's attack would have worked on any honest bidder since e407ace. No search saw it, because every honest producer in the arenas is standing.
The 7.8 and 9.3 s attacks get exactly as much from e800ad4, where searches had missed them; so the 7.7 s above was luck, and so may any figure here be.

**Not mended.** A lying gateway ousts the honest producer, which is now the suspect. The hostile one uses under 2 s of its hand-off, and opens a held election
that the honest one won. As the suspect, that is ousted at once, and the hostile one gets a new hand-off with a whole grace. To a signer, this looks just like
the attack with the two parts exchanged. Shortening the second hand-off's grace would help, but the proof that complaints never stop blocks rests on that grace.

### Two bounds that came from reading

The adversary has no junk transfers and cannot cut honest links, so these have direct tests only (88cadd7).

- **A gateway's excuse.** It made no complaint for 8 s after lacking a quorum, and liars could renew that by closing their links. Now it must also have
  seen no block for twice the wait limit. Once would not do: a producer can pause for 4 s and keep its job.
- **Backlogs and the slack.** Junk could fail every honest hand-off, and so win a hostile producer a slack of 16 s. Counting all backlog failures as one
  would stall a very slow network, where the grace ends before an 8 s slack does. So only those that made a block count as one. The price, which we
  have not measured, is more hand-offs under lasting overload.

## Which rules pay

Each row changes one rule of 619b659, and is one search, no longer than those behind the figure beside it.

| With | Measure | Then | At 619b659 |
|---|---|---|---|
| A first block's grace for every winner | p99, `outsiders` | 8.7 s | 6.6 s |
| No limit on one gateway's word | waits that recur in a tenure, `insider` | 7.1 s | 3.6 s |
| The slack doubling for every four failures, whoever's | gap, `flurry` | 38 s | 12 s |

## The final rules

At 5ee460e, 153,500 plays broke no promise, but their figures were [too low](#breeding-from-saved-attacks). The worst for one
producer are replayed as a test. In `flurry` a search found a gap of 17 s, where earlier ones had found 12 s; that attack gets 19 s from e800ad4.
Seeds 1 to 200,000 of the [ordinary simulator](simulator.md) passed too. They now
have standing producers, listed gateways and wallets. From the last fault until every honest node had a new block and all earlier transfers
took 1.0 s at the median, 7.4 s at the 99th percentile and 25.2 s at worst. The bound is worked out from each cast: 16 to 49 s. We wrote its formula after
seeing 20,000 seeds.

## Breeding from saved attacks

Each search began from nothing, so it spent most of its plays finding again what earlier ones had found. Given saved attacks, from any arena, a search
now plays each of them first, and breeds one child in twelve from them. The runs are in [bred.txt](../bench/results/search/bred.txt), and
[the guarantees](measurements.md#how-long-an-attacker-can-make-a-wallet-wait) list the worst. No play broke a promise.

    quillway simulate attack bidder --standing 4 --plays 20000 --seconds 20 internal/lab/sim/testdata/attacks/*.json

| The attacker has | p99 that we had published | A saved attack, on those same rules | Bred, at 20ff687 |
|---|---|---|---|
| One producer that is not standing | 5.7 s | | 5.7 s |
| Outsiders | 6.6 s | | 6.6 s |
| One standing producer of four | 7.8 s | 11.3 s | 9.9 s |
| One of two | 9.3 s | | 11.1 s |
| Outsiders, and one of four | not searched | 10.7 s | 11.1 s |
| Outsiders, and three of four | 25.3 s | 76 s | 77 s |

The 11.3 s attack made gateways guess the next producer wrongly. They now send to every standing producer, and it gets 6.8 s. The 9.9 s one is the attack
that is marked "not mended" above, with a second held election; no search had found it with four standing producers. Later rounds still
raised three of these searches' figures by 0.4 to 1.1 s, so none of them is a limit.

A later 23,000 plays, in eight arenas, raised only one figure: a producer that is not standing held a wallet up for 6.7 s. That attack is `outsider-2.json`.

## A model that tries every case

`internal/tenure/model_test.go` has two honest signers, liars with 30%, a lying gateway and a ranking of three with one honest producer. Any
timeout, restart, delay or loss leads to 80,213 states. From each, once the network is timely, at most three turns fail before a block, which is
one lap. If an election is due or follows a failed lap, it is seven, however many base blocks come. The model counts turns and not seconds, so
it says nothing of the slack.

It stalls for ever with the first design's ladder, with complaints that lapse, and with mandates left to tellers. If every base block begins an election,
each adds a lap. It found that same fault in d9f76df: a lying gateway ends the only honest producer's turn as winner, the lap has failed by its
next turn, and an election cuts that short. A lap now counts only hand-offs.
