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

Six new seeds on the final code have not been run. Nor has `--doctor` on every check, a network of rule version 1 or 2, or a scene with a full window of refs under a snapshot, which takes over a million refs.

## Tried by hand

These held, on a devnet of real processes.

- **A version that switches on by itself.** A rollback of 20% of the weight held it off, and the wait began again. Two kills did not lengthen it. A wallet, `notify` and `bucket verify` went on under version 5, and a node that went back refused its folder.
- **A private network** gave a forger of a confirmed transfer's id only `bad_signature`. A payout in bulk ran again from an empty machine, and paid nothing twice.
- **Refunds** that raced on four machines never passed their payment. A link was paid once from three machines. A pain.001 file with a repeated or missing id, a third decimal, another currency or a second document paid nothing.

## Where the manual was enough

Changes of keys, openers, private networks and bulk transfers were each taught from [the formats](../docs/reference/formats.md), and the replay then gave every root. Unlike for version 4's first rules, the check's author had by then read the code that executes bulk transfers and changes of keys.

## What it found

Both needed `--distance`. With none, a block is signed before the next is made, and the window is never in use. The check holds packets back in its own process, since not every kernel has `netem`.

- **Among quick blocks in flight, a change of signers was never included.** A producer drained its window only for a switch that needs no vouching. Signers then ended three turns for censoring in each half minute. No fault was needed, only `devnet --quick --regions`. It is fixed.
- **After every node loses its data, an old chain takes up to a second for each anchor** that no batch under `links/` covers. The tests of E145 play chains younger than `trace_blocks`, which no real one is. A node first asks every peer for a batch, then for the one link, and only then moves to the next anchor. With 200 anchors a payment waited 83 s, against 17 s with the default `trace_blocks`. It is [fixed](a-whole-backup.md#the-newest-links).
