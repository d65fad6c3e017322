# The ledger pays a ref once

Only a wallet's store knew which refs were paid, so every restore was a chance to pay twice, and over a hundred fixes had not closed that.
Rule version 4 puts refs on the chain. [The protocol](../docs/protocol/refs.md) has the rules and the argument. This page has the choices on the ledger's side.

## Who remembers

| Option | Why not |
|---|---|
| Signers keep every ref | 15 TB a year at 30,000 a second |
| A window alone | A retry after it pays again in silence. A day's window takes 73 GB. |
| An accumulator in each account | 6.4 GB more state for 200 million accounts, and blocks three to six times as large |
| A gateway's word that a ref is absent | One lie pays twice. |
| Refs with strict nonces | Machines race for each nonce. |
| **A signed claim for the past, and a window for the rest** | Chosen |

Those figures are calculated. A prototype of the execution and a model came first. These things changed on the way to the product.

**The floor is the last block whose stubs were dropped.** The prototype raised it to `h - 4096` after every block. Then the state root of an idle
chain changed with each block, every account proof grew by a hash on the day of the switch, and claims lapsed on a chain that had forgotten nothing.
Now the window's hash is zero until the first ref, so the state needs no test of the rule version, and a network that uses no refs keeps its roots and its snapshots.
The argument needs only that every stub above the floor is in the window.

**The ring is twice the window, and gives its pages back.** The prototype's ring was exactly the window. It touched 470 MB however few refs were live, and a
snapshot had to copy it under the state's lock, for 0.3 s. A table that doubles was the other option, but its last doubling would stop commits for about a second.
Now 740 MB of address space are mapped at the first ref, and only the live part is resident: 401 MB when full, and a few pages in a test. Buckets hold 32 bits of a serial
number in place of 64. No block overwrites what a reader or a recent snapshot needs, so a snapshot copies nothing in advance. It reads the window's pieces
before the accounts', oldest first. If it waits so long that 2^24 more refs come, it is skipped, as a late snapshot always was.

**Each piece of the window carries all the runs.** One piece with the runs, and others with only stubs, would have made checking a piece depend on another, in installs,
in the server and in the scrub. Repeating the runs costs 5% at 30,000 a second with 2 s blocks, and 17% when 4,096 blocks just fill the window. The pieces then fit the slots
of the files that snapshots already had, as values with no keys.

Two costs showed only then. The fence is the 61st bit of a record's nonce, which made each sender's varint nine bytes, or 1.6 GB for 200 million. So a snapshot that has a window
rotates the flags to the low end. And a network of 10,000 accounts with quick blocks takes a snapshot every 10 s, which would have written a 300 MB window each time. So the schedule counts stubs as accounts.

**`WeightBytes` stays 234.** A payment with a ref and a deadline has up to 258 bytes. Raising the unit under version 4 would have made every switch resize its blocks, and
the largest block would hold 487,000 promised transfers, less than 2 s of the ceiling. Weight already went by length, so a ref payment now weighs 2 if its memo is over 48 bytes, or over 40 with a deadline.
That is the price: such payments use twice their share of a gateway's promise.

**A kind has five bits, and a row of properties.** `OfPocket` was `k >= Hold`, so a new kind would have been a pocket's. Kinds 10 to 31, and bit 59 of a record, are free.

## What it costs

`BenchmarkRefs`, with 40 million accounts, blocks of 500,000 whose senders all differ, and a full window. It ran three times on four cores of a machine that other work kept busy, so it gives processor time.

| For a transfer | Plain | With a ref |
|---|---|---|
| Execute | 848 to 987 ns | 1,208 to 1,491 ns |
| Root | 1,930 to 1,974 ns | 2,047 to 2,205 ns |
| Commit | 212 to 228 ns | 293 to 327 ns |

A ref added 0.6 to 0.8 µs in all. The full window took 401 MB, and 1.6 to 2.3 s of one core to load.

The ceiling needs 32 quiet cores, and was not measured with refs. In its place, the ceiling's network (4 signers, 2 producers, 2 gateways) carried 20,000 a second for 20 s on four busy cores, among 100,000 accounts, three times each way in turn:

| Processor time for a transfer | Plain, with no tag | `load --refs` |
|---|---|---|
| A signer | 6.7 to 7.0 µs | 7.7 to 7.9 µs |
| A producer | 11.2 to 11.3 µs | 12.5 to 12.7 µs |
| A gateway | 23.1 to 23.4 µs | 24.3 to 25.5 µs |
| All nodes | 96 to 97 µs | 105 to 108 µs |

That is 9 to 12% more, so the target of under 10% is not shown, and may be missed by a little. Both sides had rule version 4, and so the index by sender. The guess had been 5 to 6%, from execution alone and a signer's 13 µs, but bulk senders' signatures are cheaper than that.
A ref also adds 15% to the bytes. With refs, `TestLiarsWhoFetchFromHeavySignersDoNotHoldBlocksUp` had a hand-off on its links of 6 Mbit/s, and none on 7, which is the same margin as before. That siege, and the known bug on thin links, keep plain transfers, for which they were sized.

The `load` command stays plain unless it is given `--refs`. The outside check, as it was written from the earlier formats, could not have read a chain with refs, and nor could any script like it. Drills use refs wherever the rules have them.

`BenchmarkExecution` of plain payments ran in turn with the release before: 662 to 710 ns there and 501 to 782 here, streamed. That is noise, so any cost to plain payments is below what that machine could show. No quiet machine could be had for these commits.

A gateway's index has five entries for such a transfer where it had three: one more by sender, and one by stub. Making a block's entries took 0.67 to 0.85 µs a transfer against 0.41 to 0.54, and
44 bytes against 26. Keeping three, and picking what was sent out of an account's whole history, would make a shop that is paid a million times a day read all of that to pay one supplier.
Blocks of earlier versions keep their entries, since a damaged index is made again byte for byte. So `sent=true` does filter below the switch.

## The audit, and last balances

The audit restates the rules, and also remembers every ref, on disk. The ledger cannot check a claim, so anyone can pay their own ref twice. If that were a violation, any customer could fail
an operator's audit for good, and keep it from writing last balances. It is counted instead, and is a violation only where the lab is given, whose wallets are all this project's.

Last balances keep nonces and fences in the third cell, and not in new columns, which a spreadsheet would reformat. A note has their sums, so that a file that lost an empty account's row is refused.
The chain's id was first written whole in that note, and `genesis` took it for the address of a row that had been set aside. It is in two halves now.
Chains of earlier versions write the file as before.

## The model

`once_test.go` plays restored books, hidden and repeated receipts, old wallets, deadlines and a refounding, and compares its ledger with `CheckClaim` and `CheckFence` at each step. A million runs kept the invariant, in 390 s.
Dropping any one of its eleven rules breaks it within 20,000. It has no funds, and no database.

## Deleted, and tests that changed

Nothing in the nodes could be deleted, since transfers with no ref stay valid. What refs replace is the wallet's engine of nonces.

- `TestTheLongestTransferIsAHoldOfWeightThree` and `TestAReceiptStaysUnderFiveKilobytes` keep their figures for a hold with a tag, and add those for one with a ref and a deadline.
- The pieces in `difference_test.go` had a header of zeros, which now reads as a window's. They have their count of accounts.
- Two tests of last balances under the newest rules now expect the nonces.

Promise E25 said: "A transfer is confirmed only at its sender's next nonce, no later than its `valid_until`, if it leaves the sender the reserve, and if it brings an empty receiver at least the reserve."
That still holds for every transfer that could be made before. It now excepts a ref transfer from the nonce, and a close from the reserve, and adds the deadline.
