# A producer that signs nothing false

The first hand-off was built for producers that crash, and for liars that can be convicted. Someone who read the code found four ways to
stop every payment on c750059, with every signer honest and nothing false signed:

| The producer | Result | Because |
|---|---|---|
| Collects half the signers' complaints, then the other half's, and succeeds itself | 0 of 60,043 confirmed | Cause could clear, readies went only to the turn's own producer, and signers asked for a whole lap at once. |
| Stretches its own deadline, and takes the top rung of each new ladder | 41 of 2,000, through 20 lost elections | The deadline followed recent blocks, which it made. |
| Includes only what signers watch | 146 of 60,043 | Signers judged a sample, and showed it the sample. |
| Bids with eight keys and goes silent | No block for 13 base blocks | Nothing promised that any ranked producer was honest. |

Each rule had been added to shorten one honest failure, and each took its input from the producer that it judged. Those reproductions were
not kept. The drills play the same four against [the present rules](../docs/protocol/turns.md#hand-offs), and
[the search](searching-adversary.md) finds three of them on the old ones by itself.

## The second design

A complaint is final, there is one rung at a time, any producer makes the mandate, elections wait for a block, one clock judges, a listed
gateway's backlog is a cause, and the chain names standing producers. Out went both ladders' clocks, fresh readies, held mandates, the
deadline that followed recent blocks, and the memory of who had failed. The first design is in c750059, and went out with d9f76df.

A first draft of the second got five things wrong. It was never committed, so its code is gone. Medians of 11 simulator seeds, with 10 signers:

| The draft | What happened | Mended |
|---|---|---|
| Tellers made the mandate | All may be hostile: no block in 300 s | 4.1 s |
| Every base block began an election | Four hostile producers restarted it: no block in 300 s | 13.1 s |
| A convicted producer counted as within reach | 278 hand-offs in 30 s | 1 |
| The slack grew with every failed turn | 88 s to resume, after a minute with no producer | 2.4 s |
| One deadline, for the signed block only | A silent producer's gap was 4.5 s | 3.5 s |

## When a gateway complains

A prototype, which is not in git either, had a gateway complain when a *block* left out what had waited 3 s *of this turn*. In simulated
time a producer then kept the job at a p99 of 6.7 s, by getting a block signed every 3.9 s; and outsiders who won every election got 13 s,
since each new turn restarted the gateway's clock.

We thought of adding a second rule for slowness that lasts several blocks, and did not build it. Instead the complaint is by the clock
alone: *a transfer has waited 3.5 s*, whatever the blocks and turns have done. That one rule covers throttling, censoring and limping, and
a limping producer can sustain at most that wait. Its price is that an honest network near its ceiling is complained of too, and
[each hand-off there voids a large block](ceiling.md#what-was-left).

## Whose word

A complaint cannot be checked. To prove that a producer was *given* a transfer, the transfer must pass through a third party, and then the
producer includes just those. So a lying gateway can always end an honest turn, and with a hostile standing producer in the ranking it
could bring that one back every lap. Weighing gateways by how many producers they had accused made a new attack each way we tried it on paper.
What is left is a limit on a lone gateway's word in each tenure: recurring waits are 3.6 s with it and 7.1 s without. It needs three
standing producers. With two, one gateway accusing each is symmetrical, and no rule can tell which lies.

The slack first doubled for every four failed hand-offs. With 20 s base blocks a hostile producer and its gateway cause six a minute by
themselves. It now doubles only when every standing producer has failed: the search's longest gap is 12 s, against 38.

## Wrong guesses

- **"A winner answers for a backlog at once" looked free.** It does stop outsiders passing a backlog along. But an honest winner is ousted
  by the backlog that it inherits, and the next in its ranking may be the attacker again. [The search](searching-adversary.md) found that,
  and most of the rules' exceptions come from it.
- **A lone word was to be spent on one producer for good.** Two hostile ones then starved that gateway for a whole tenure.
- **The rules were to come out shorter.** The turn rules did, from 531 lines to 485. The complaints and their exceptions add 153.
- **The first run at full size flattered us.** An earlier scene had restarted the helping gateway as an honest one, and without its
  complaints the attacker never led in half the scenes. It is in the records, marked so, and was run again.

## What it measured

[At full size](measurements.md#at-full-size) the scripted attackers stay well inside the targets. The searching one does worse to
wallets than they do, and [the guarantees](measurements.md#how-long-an-attacker-can-make-a-wallet-wait) give its figures.
