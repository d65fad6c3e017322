# Money in the ledger

**The problem.** The ledger had one currency and one key for each account, and nobody could stop a stolen phone. A remittance firm that tried it would pilot it, but not launch.
[Holds and changeable keys](holds-and-keys.md) tells of the design that lost, and of the three rules that replaced it. This page has the decisions that building it still called for,
and what it cost. [The formats](../docs/formats.md#accounts-and-transfers) have the rules themselves.

## How a long transfer counts

The longest transfer grew from 234 bytes and one signature to 525 and three, for the same least fee. Promises, shares and the producer's window all counted transfers.

| Option | What goes wrong |
|---|---|
| Count transfers as before, and size promises for 525 bytes | A stranger triples the signatures behind each promise, so honest producers are blamed. Five gateways' default promises would reserve 26 MB of each 32 MiB block, and not 12. |
| Count a long transfer as two, as the design said | Two plain payments have 468 bytes and two signatures. The longest transfer exceeds both. |
| **Count one for each signature, or for each 234 bytes begun** | A shared account gets a third of the rate. |

Only the last was built. A unit of this *weight* is never more than a plain payment, so every bound that was worked out for plain payments still holds, and no default changed.
It is counted in the pool's lists themselves, so each limit that reads a list's length follows. A plain payment's entry still fits an allocation of 416 bytes; a long one keeps its bytes apart.

`BenchmarkChecksByPolicy` parses and checks batches in which no key comes twice. These are medians of three runs, with IFMA, on a shared machine:

| Signed by | Bytes | Weight | µs for a unit of weight | ns for a byte |
|---|---|---|---|---|
| A plain key | 162 | 1 | 2.2 | 14 |
| One of one | 197 | 1 | 2.6 | 13 |
| Three of three | 389 | 3 | 2.5 | 19 |
| Three of five | 453 | 3 | 2.7 | 18 |

At first three of five cost 4.6 µs for a unit, against 2.9 for a plain key in the same run. Its message outgrew a buffer on the stack, and the list of signatures was sized by transfers.
What remains is that a block of shared accounts' transfers takes up to 1.4 times as long to check as one of plain payments. Blocks are still limited in bytes, since only the block's own producer loses by that.

## Smaller decisions

- **A draft must be told its block's switch.** A switch now moves money, so `Finish` takes it as an argument, and refuses to give an earlier root for another switch. A separate call could have been forgotten by any of the places that make or replay blocks.
- **The supply is in the settings, and no longer in the opening.** One number cannot disagree with itself. A node adds up the opening balances when it loads them, since nothing else keeps a balance from overflowing.
- **An order is read by the parser of transfers,** with blanks for signatures. A second parser could show a co-signer something other than what a block executes.
- **What counts as already checked is a transfer's whole bytes.** The id is the same whichever keys signed, and a forger can copy it. The pools compared whole bytes already, and a test now holds them to it for policies.
- **A pool reads freezes from the block as well as from the accounts.** A gateway's accounts may be a block ahead of its outbox. A freeze that the next block undoes would then never be seen, and the producer would answer for a block in which it could not include the transfer.

## What a plain payment pays for it

The aim was to stay within 3%. `bench/measure` ran 16 signers with 100,000 accounts for 30 s, on a machine of 32 cores without IFMA that did nothing else, old and new builds in turn. The old build is 59b8f94.
The new builds also hold other work of those hours. These are medians; [every run is kept](../bench/results/money.txt), and every audit was clean.

| Load | New build, runs | p99 of the wait | All nodes' processor time | A signer's, for each transfer |
|---|---|---|---|---|
| 5,000 a second through the Go client | c5c4ac8, 4 | 2,120 to 2,118 ms | 160.2 to 158.7 s, −0.9% | 26.1 to 26.4 µs, +1.0% |
| 20,000 a second, bare requests | c5c4ac8, 4 | 2,144 to 2,133 ms | 373.4 to 384.5 s, +3.0% | 20.3 to 21.1 µs, +3.7% |
| The same | 35c723c, 6 | 2,141 to 2,143 ms | 354.6 to 363.9 s, +2.6% | 19.3 to 20.1 µs, +4.2% |
| The same | 708efec, 4 | 2,136 to 2,149 ms | not added up | 19.6 to 20.1 µs, +2.6%; by pair, from −6.0 to +4.1% |

So the wait is unchanged, and the nodes together are just within the aim. **Signers alone miss it under heavy load.**

Their extra time seems to be in the library's curve arithmetic, which did not change. Checking 1,024 plain signatures took 17.6 ms before and 19.0 ms after, in one small program.
We guessed that a larger frame had shifted the stack's alignment, and were wrong: a second program tried all eight alignments, and found no pattern. It also found no difference between the two builds, with 17.3 ms for each, though it took the best of twelve tries where the first took a mean.
That points to where the linker happens to put the library's code. It is not proven, and nothing was done about it.
