# Pockets and the exchange

**The problem.** A remittance is dollars in, an exchange, and pesos over a counter, or a refund if nobody comes. Each step meant trusting the other firm.
A pocket holds money for named takers until a deadline, and an exchange is two transfers that a block has together or not at all. [The formats](../docs/reference/formats.md#pockets) have the rules.
Only the ledger's rules had been modelled. Three things were open: the pair's place in the pool, how a gateway knows what to refund, and a deadline when the interval changes.

## The pair in the pool

A gateway blames the producer when a transfer has been executable for too long. So the danger is a pair that stays executable at the gateway and never at the producer.

| Option | Verdict |
|---|---|
| One transfer with two senders | Weighed. Receipts, statements and the proof of `rejected` all rest on one sender and one nonce. |
| One entry that holds both legs, as designed | Weighed. It would be in two senders' queues and under two ids, and frames, batches, detours and the cache of checked signatures would each have to keep it whole. |
| **Each leg is an ordinary entry, and a run counts on both or neither** | Built. No frame or struct changed. Legs may travel apart, and one without its partner is only queued. |

`internal/pool/pair.go` has the four rules. The design lacked one of them: **both legs become owed together.** Otherwise the promised rate can run out between them, a full producer drops the spare leg, and it is blamed for the owed one.

The design had each leg carry one hash of both bodies. A stranger could copy that hash into a leg of his own, and pose as the partner in any table keyed by it. So each leg carries the hash of the *other*, and the table's key is both hashes, which no other signed bytes have.

The design also had producers keep only a few false returns from each gateway, as with seizures. That can be turned against them: takes in a thousand pockets' last block make an honest gateway's thousand returns
look false to a producer that is a moment behind. The bound is therefore for each pocket, and refuses the newest.

A deadline passes with no transfer, and a hold depends on its receiver, so the pool also watches each pocket that an entry names (`pockets.go`).

**The evidence.** In `FuzzNoPocketGetsAnHonestProducerBlamed` the attacker has every key and two listed gateways, and writes straight into the producer's draft, so he wins every race. Two real outboxes and a real pool run 60 blocks, with drafts a block ahead.
Nothing that was executable before a seal may outlast that block. It held for 494 runs of the fuzzer, and fails with each of four planted bugs. `FuzzLateNewsOfBlocks…` held for 750 runs with the ledger ahead of the pool. Neither fills a pool.
By reading, one race is left, which plain replacements share: a spare leg can be pushed out of a producer that is a block behind, by eight others at its nonce, and is sent again only two blocks later. [It was played and mended](attacking-pockets.md).

## A refund needs no history

As designed, a return carried the pocket's terms, and gateways noted each hold. But the state has only the terms' hash. A gateway that starts from a snapshot could then refund nothing that was held before.

| Option | Verdict |
|---|---|
| A file of terms, and a search of history or of peers for the rest | Weighed. Three mechanisms, and a lost stretch of history strands money. |
| Part of home's hash in the pocket's address | Weighed. 25 bytes cannot bind both home and the terms strongly. |
| **A second record, whose nonce is home's position** | Built. A return needs no terms, so it has 162 bytes and weighs 1. It costs 48 bytes more for each pocket, so the first hold pays two reserves, and the bound on memory stands. |

A gateway keeps the positions of the pockets, four bytes each, and goes round them. It follows no block, so a gap, a switch or an unfreeze is no special case. It keeps two blocks' worth of its promised rate waiting, as one client.
All gateways go round in the same order and send the same bytes, so more gateways do not make refunds quicker.

## When the interval changes

| A deadline is | Verdict |
|---|---|
| A height that stays | A switch from 2 s to 50 ms turns a week into four hours. The reverse locks home's money up for forty times as long. |
| A date | An outage uses up the takers' time, and [dates can stand still](clocks.md). |
| A sum of intervals, with an offset in the state | A switch costs nothing. But every reader of a pocket needs a second proof, of a record whose absence cannot be proved. |
| **A height that the switch rescales, rounding up** | Built. A hold carries seconds, so one that was signed before a switch means the same after it. |

The price is that such a switch changes every open pocket in one block. `BenchmarkRepace` gives 0.16, 0.22 and 0.16 s for a million on four cores of a busy machine, and 1.6 s for ten million (one run).
Looking each pocket up again after the scan took 0.6 and 5.8 s. Above some twelve million the block outlasts the default slack, so raise that first. No network was run at that size; if it comes to matter, the third option is the cure.

A second is a share of an interval, and not of the clock. Blocks are usually a little late, which gives takers more. They can also come early, so [a hold has a margin](head-start.md).
What is exact is the height in the record. It has 35 bits, since the design's 32 last under seven years of 50 ms blocks.

## Measurements

**A plain payment.** `bench/measure --net '--signers 16 --accounts 100000' --load '--rate 20000 --duration 20s --reads 0'` ran five times for each of 81d6be0c and bd4c55ee, in turn, on a quiet machine of 32 cores without IFMA. Every audit was clean.

| | Before: median, and each run | After |
|---|---|---|
| p99 of the wait, ms | **2,146**: 2,196, 2,146, 2,134, 2,124, 2,165 | **2,128**: 2,118, 2,118, 2,128, 2,142, 2,142 |
| One signer's processor time for a transfer, µs | **12.0**: 14.6, 11.7, 12.0, 11.8, 12.7 | **12.1**: 12.1, 12.0, 11.9, 12.3, 12.4 |
| The whole machine's, load and audit included, s | **234**: 273, 228, 234, 234, 251 | **237**: 237, 234, 235, 244, 249 |

Each median is inside the other's range. These runs could not show a change of under about 3%.

**A million pockets due within a few blocks.** `BenchmarkPocketsFallDueAtOnce` at 26f99bcd had 8 signers as real processes, and wallets at 2,000 a second, all on four cores of a busy machine. Every home got all its money back, no producer was blamed, and the audits were clean.

| Run | All refunded in | Wallets' p99, calm and then | Their longest wait |
|---|---|---|---|
| 1 | 97 s | 2,127 and 2,191 ms | 2,191 and 2,271 ms |
| 2 | 101 s | 2,143 and 2,223 ms | 2,255 and 2,383 ms |
| 3 | 89 s | 2,127 and 2,175 ms | 2,223 and 2,303 ms |

Blocks were not full. It was not run with wallets that use up the promised rate.

## What went wrong

- Both the nodes and the audit first asked a hold to cover the reserve, so no small hold was valid. The test that compares the two passed, on chains with no pocket. It now requires takes, returns and exchanges. One author wrote both sides, so they can still share a mistake.
- The sweep at the switch to version 2 emptied addresses whose currency is not 0. A pocket of currency 0 has currency 0, and would have kept what version 1 paid to it. The sweep now goes by the byte after the mark.
- A gateway first called every lone leg `malformed`, even one that was confirmed. A wallet that asked again about one leg would have been told that it was refused.
