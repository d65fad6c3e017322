# The outside check joins the repository

**The problem.** [The check that holds real runs to the promises](checking-the-promises.md#the-outside-check) was kept elsewhere, and knew only rule versions 1 to 3. So nobody but the authors had checked version 4 or quick blocks on real disks and links.

**What we did.** It is now [test/record](../test/record/README.md), a module of its own. Its new parts were written from the manual alone, by someone who had read none of the nodes' code. The first run's replay gave every root, so [the formats](../docs/reference/formats.md) say enough about refs, their window and marks.

| Added | Deleted |
|---|---|
| Refs, closes, deadlines, the fence, the window's hash and marks, in the replay | The narrow seeds, and the ranges of seeds that kept old runs' networks. Every seed now has all clients and episodes. |
| `once`, `ref_found`, `winner`, `same_end`, `definite`, `marks`, `status_kept`, `lost_data`, `whole_bucket` and `stops` | A table of used nonces. One function now says why a transfer cannot go, for the replay and for refusals. |
| `--quick`, `--earlier` for upgrades, and `--sdk` for the TypeScript wallet and replicas | |

CI builds and lints it, and does not run it: it needs root and loop devices, and its limits on time need idle cores.

## Where the check had to give way

- **`present`.** A balance with `allow_stale=true` may [rest on the last 2.5 s](../docs/protocol/reads.md) with no mark, so it is held to `recent`. Nine of 4,119 reads missed a block, by up to 25 ms. D80's words do not make that exception.
- **`past_served`.** Under version 4 a stalled gateway gives only what is final to a client with no token, as the guarantees say of D81.
- **`resume`** now waits for a whole window of new blocks, since that many may have been signed before the fault.

## The runs

All had four cores, which other runs and builds shared, and a `--bulk` of 150 or less. A run plays three minutes of faults unless it names episodes.

| Commit | Seed and flags | Faults | Blocks | Broke |
|---|---|---|---|---|
| ca594a4f | 1 `--quick`, two episodes | 3 | 1,593 | `present`, as above |
| ca594a4f | 21 `--quick` | 16 | 2,838 | `refilled` and `definite`. The cores were overloaded: blocks came 170 ms apart and waits took seconds, so the doctor failed for the backlog, and two commands timed out. |
| ca594a4f | 10, with 2 s blocks | 34 | 103 | Nothing |
| ca594a4f | 22 `--earlier` 792f9efc, with 2 s blocks | 67 | 124 | Nothing |
| ca594a4f | 7 `--quick --earlier` 792f9efc | 67 | 3,852 | Nothing |
| ca594a4f | 25 `--quick` | 30 | 2,518 | `resume`, once, by 14.5 s against 10, beside a compiler that had the cores |
| ca594a4f | 46 `--quick --distance 100ms --sdk`, eight episodes | 72 | 1,803 | `resume` for a switch that never came, and `lost_data` at 113 s: both [the product's](#what-it-found). `rejoin`, since `trace_blocks = 40` sent empty nodes for a snapshot before the chain had any. `refused` and `typescript`, by mistakes of the check's. |
| ca594a4f | 46 `--quick --rule-version 4`, five episodes | 20 | 1,612 | `resume`, for a switch that never came |
| ca594a4f | 1 `--distance 100ms --trace-blocks 200`, 200 ms blocks, `lost_data` after 130 anchors | 12 | 736 | `lost_data`, at 69 s |
| b5ea61c3 | 38 `--distance 100ms --sdk`, 200 ms blocks, switching to version 4 | 71 | 1,798 | Nothing. A first try did not start, since `devnet layout` had begun to write a setting that the check adds. |
| b1cf20d0 | 1 `--sdk`, 300 ms blocks, eight episodes, with changes of keys and openers | 19 | 532 | `payout` and `webhooks`, by the check's mistakes: it took a rekey for a row, and did not know that one with an amount was then told as a deposit. |
| ebfcca45 | 37 `--quick --distance 60ms --sdk` | 51 | 7,556 | `once`, by a false claim of the check's own. `webhooks` and `credits`: `notify` told a rekey as `payment.received`, even one of 0, and `Receive` rightly did not credit it. It is now `keys.changed`. |
| 48480539 | 1 `--private --sdk`, 300 ms blocks, three episodes, with bulk transfers | 8 | 303 | `webhooks` and `credits`, likewise. One earlier try did not start, and one misread bulk transfers, both by the check's fault. |
| 9ffc2d86 | 50 `--private --distance 60ms --sdk`, 200 ms blocks | 39 | 1,646 | `by_itself` and `stalled_reads`, which are known. `rejoin`, for a retired signer, which a private network rightly sends no blocks. `fields`, for the fee of a rejected bulk transfer, which is that of all its rows. |
| 9ffc2d86 | 55 `--quick --distance 60ms --earlier` 792f9efc | 45 | 1,538 | `resume`, twice, while a whole CI run shared the cores. After a flood, 14 hand-offs made five blocks in 35 s. |
| 27198b28 | 1, with 48 signers and 250 ms blocks, which call for narrow stripes; five episodes | 229 | 1,657 | `hang` by up to 1 s, and `kept` for four borrowed blocks, both while a second run shared the cores |
| 27198b28 | 3 `--private --sdk --doctor`, 300 ms blocks, six episodes | 29 | 459 | Nothing. The doctor tried the 16 new checks and eight old ones. It found that `stops` was never judged, and then caught all. No earlier run had printed a figure over that limit. |
| 28f50a37 | 61 `--quick --distance 100ms`, eight episodes with a flood and 13 switches | 52 | 4,809 | Nothing |
| 7d3fcb46 | 71; 75 `--quick --distance 60ms`; 76 | | | Only `stalled_reads` or `by_itself`, which are known |
| 7d3fcb46 | 72 `--quick`; 74 `--private` | | | Nothing |
| 7d3fcb46 | 73 `--quick --distance 100ms` | | | `resume`, by 12.9 s against 10, after a time with no quorum |

These had three cores, which one run fills. Those marked * shared them with another run, or with a whole CI run.

| Commit | Seed and flags | Faults | Blocks | Broke |
|---|---|---|---|---|
| 0eabd6dd | 73 `--quick --distance 100ms`, which ended before `no_quorum` | 43 | 4,286 | `definite`, once of six: [a gateway with no history](#what-it-found) |
| 0eabd6dd | The same with only `no_quorum`, stopped by hand after two | | | `resume`, by 12.7 and 17.0 s: [a stalled disk](#what-it-found) |
| 0eabd6dd | The same, with `--debug` | 15 | 738 | `resume`, by 12.6 and 11.5 s, likewise |
| 1ea28756* | The same after the fix, with three of them | 22 | 555 | `resume`, once, by 14.3 s. No signer held its votes. A cold start took 6.5 s, and two turns then failed on starved cores. |
| 13244980* | 80 `--earlier` 792f9efc `--sdk --earlier-sdk`, 1 s blocks | 50 | 298 | `stalled_reads`, which is known. `credits`, [by the check's fault](#where-the-check-was-wrong). |
| 13244980* | The same, with only calm and the switch | | | Nothing |
| 13244980* | 3 `--private --sdk --doctor`, 500 ms blocks, 20 episodes | 109 | 579 | `rejected`: [a wrong answer](#what-it-found). `vouched` and `attached`, once each, as told there. `credits` and `refused`, by the check's fault. `stalled_reads`, `by_itself` and `borrowed`, which are known. `depth`, after a reorg of nine, which leaves the assumptions. `alive`, for a SIGHUP that neither the check nor the product sends, as the shell that began the run ended. |
| 52a08415* | 10, with `moves` and `blackout` | 19 | 62 | `rejoin`. The unlisted gateway restarted, and never found signers that had moved with no `advertise`, as [the manual](../docs/operate/recover.md#new-addresses) warns. |
| 52a08415* | 10, with `moves` twice, `blackout` and `lost_data` | 43 | 77 | `moves`, by 19.3 and 20.0 s against 15, when every signer and producer moved at once. E540 times only 40%, so that round now has 60 s. In the first, most of the members found each other only after 13 s. |

Six new seeds then ran at once on 7d7f3c69, with `--bulk 150`, on 15 shared cores of which none was idle.

| Seed and flags | Faults | Blocks | Broke |
|---|---|---|---|
| 91 `--quick --earlier` | 44 | 2,120 | `sent_on`, by 12.3 s against 10. A gateway that had lost two of four signers answered `behind` and `slow` at once, which sends a wallet elsewhere too. The check counts only a `cut_off` payment. |
| 92 `--distance 100ms`, 2 s blocks | 11 | 55 | `resume` and `rejoin`: a new signer took over 60 s to catch up |
| 93 `--quick --distance 100ms` | 3 | 236 | `resume`, `rejoin` and `unlisted`: turns kept ending, and 60 s brought less than a window of blocks |
| 94 `--earlier --sdk --earlier-sdk`, 2 s blocks | 47 | 128 | Nothing |
| 95 `--private --sdk`, 2 s blocks | 56 | 127 | Nothing |
| 97 `--private`, 2 s blocks | 56 | 234 | `refused`, twice, by the check's fault |

Both seeds that stalled had `--distance`, for which the check's own process carries every packet. To tell whether that was starved, it now notes when it is late. The same episodes of 92 and 93 then ran on six cores each, which were a fifth idle. Nothing broke, and even so the check held packets up to 0.4 s too long. So the machine is the likely cause, but the first runs did not measure it.

Fixes landed after those, so six more ran on 21fdbca3. A whole CI run had priority, and each network got about half a core, where it needs two to four. **Their times show nothing, and six seeds on idle cores are still owed.** The four that ended broke no check of what an answer says.

| Seed and flags | Faults | Blocks | Broke |
|---|---|---|---|
| 101 `--quick` | 9 | 551 | `resume` and `rejoin` |
| 102 `--earlier --sdk --earlier-sdk`, 2 s blocks | 46 | 149 | `rejoin`, `hang`, and `kept` for one borrowed block. `stalled_reads` and `by_itself`, which are known. Its credits were not judged. |
| 103 `--quick --distance 100ms` | | | No verdict: stopped by hand after 13 minutes. Connections timed out with no cut. `resume`, `rejoin`, `finality`, `kept` and `whole_bucket` had passed their limits, the last for a bucket that was being refilled. |
| 104 `--distance 60ms`, 2 s blocks | 0 | 7 | `resume` and `rejoin`. The check held packets up to 35 s too long, which bears out the guess about 92 and 93. |
| 105 `--private`, 2 s blocks | | | No verdict, likewise. `flow`, `refilled` and `rejoin` had passed their limits. |
| 107 `--private --sdk`, 2 s blocks | 13 | 173 | `sent_on` and `rejoin` |

In 107 a signer took in 9 blocks in a minute, and then 100 in 6 s once the clients had stopped. It had 14 calls for blocks and heads open, so a node that is short of time may be making itself shorter by asking more peers. That was not followed up.

The doctor has now tried all 89 checks. It missed `accepted`, since it had falsified only payments to gateways that later restarted, and it caught that once it falsified all.
No run has had a network of rule version 1 or 2, or a full window of refs under a snapshot, which takes over a million refs.

## Where the check was wrong

- **`credits`** took 12 s without a new credit for the end. But a TypeScript replica proves its whole backlog before its first credit. For 500 blocks that took 10.7 s of processor time, a starved replica got a twentieth of a core, and the check killed it within 53 s. So two runs had no credit at all, and no error.
  The check now makes a last deposit, stops killing replicas, and waits up to 120 s for that credit. It judges the credits as before.
- **`refused`** held that a transfer at the account's next nonce is judged alone. A gateway rightly counted a pending transfer with a ref first, and its `below_reserve` does not say so. That excuses a refusal only if the record shows such a transfer at that gateway.

## What 792f9efc stored

| What | Switched to version 4 under load by | Result |
|---|---|---|
| Nodes and buckets | `test/upgrade`, and `--earlier` amid faults | Held |
| Stores of Go wallets and of the command line, and half-paid payouts | Likewise | Held |
| `notify`'s queue | `--earlier` | Held |
| TypeScript's file store, and its replicas' tables | `--earlier-sdk`, which is new. `--sdk` had run only today's packages. | Held |
| The tables of Go's replicas | By hand: the scene of `TestReplicasGoOnFromTheTablesThatAnOldReleaseLeft` with 792f9efc, a switch under load, and every order given again. Once the upgrade of the tables came after the switch, and once before it. | Five orders were each paid and credited once, both times |

## Tried by hand

These held, on a devnet of real processes.

- **A version that switches on by itself.** A rollback of 20% of the weight held it off, and the wait began again. Two kills did not lengthen it. A wallet, `notify` and `bucket verify` went on under version 5, and a node that went back refused its folder.
- **A private network** gave a forger of a confirmed transfer's id only `bad_signature`. A payout in bulk ran again from an empty machine, and paid nothing twice.
- **Refunds** that raced on four machines never passed their payment. A link was paid once from three machines. A pain.001 file with a repeated or missing id, a third decimal, another currency or a second document paid nothing.

## Where the manual was enough

Changes of keys, openers, private networks, bulk transfers and payouts in parts were each taught from [the formats](../docs/reference/formats.md), and the replay then gave every root. Unlike for version 4's first rules, the check's author had by then read the code that executes bulk transfers and changes of keys.

## What it found

The first four needed `--distance`. With none, a block is signed before the next is made, and the window is never in use. The check holds packets back in its own process, since not every kernel has `netem`.

- **Among quick blocks in flight, a change of signers was never included.** A producer drained its window only for a switch that needs no vouching. Signers then ended three turns for censoring in each half minute. No fault was needed, only `devnet --quick --regions`. It is fixed.
- **After every node loses its data, an old chain takes up to a second for each anchor** that no batch under `links/` covers. The tests of E145 play chains younger than `trace_blocks`, which no real one is. A node first asks every peer for a batch, then for the one link, and only then moves to the next anchor. With 200 anchors a payment waited 83 s, against 17 s with the default `trace_blocks`. It is [fixed](a-whole-backup.md#the-newest-links).
- **After its disk had stalled for 10 s, a signer held its votes for 10 s more.** Events share a sync for as long as the last one took, and among quick blocks another always comes. The logs showed only a signer that was deaf for 10.1 s. Its goroutines showed the loop, so the check now saves them whenever blocks are slow to resume. It is fixed: the quicker of the last two syncs counts.
- **A distant gateway with no history can hold a wallet for 4 s in calm.** It answered `unavailable` after its whole patience, with every keeper up, and `send --timeout 6s` ended undecided. It has four calls in flight to a keeper, and each took 200 ms or more, so they probably queued. A client asks no second gateway for receipts while the first seems well. It is open.
- **On a private network, a confirmed transfer was refused with `keys_changed`.** Its account's keys had changed since, and it was sent again with no token while the chain stalled. The gateway hides from strangers why it refuses, and so replaced a passing refusal with one that is for good. A payer with no ref could have paid again. It is fixed: `keys_changed` needs a search that has ruled the transfer out.
- **`/v1/signers?allow_stale=true` may rest on the last 2.5 s with no mark,** as the settings do. [The manual](../docs/protocol/reads.md) names only balances and settings. One such reply came 2.2 s into a stall, and was true.
- **A gateway that was stopping left out the proof of a transfer five blocks old,** once in 7,817 replies. The receipt could be fetched. The cause is not known.
