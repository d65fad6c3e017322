# Receiving deposits, and closing the books

**The problem.** `Incoming` fetched a receipt for each deposit: a round trip, and up to two pairings. From 40 ms away that
had been measured at 10 to 23 a second on c750059, so a service that fell behind stayed behind.

**Chosen: a bundle.** One request gives up to 4,096 of an account's transfers, with each block's header, certificate and anchor
once, and only the hashes that complete its tree. The client rebuilds every transfer's own receipt, so nothing is checked less
than before, the senders' signatures included. Two other ways were not built. Fetching whole blocks costs 3 MB of hex a block at
peak, for a shop with one deposit in it. Proving many blocks by one header's history root would save pairings, but leave receipts
with certificates that nobody had checked.

Deposits credited a second on 4dbd3d7, by `bench/receive`: 40 ms to the gateway and to the base node, among 3,000 or 4,000
other transfers a block. The gateway was killed first, and the crediting process half way; its two starts are in the time. Every
credit was compared with what was paid. Three runs each, and one for the last two rows, on 32 cores that others kept at a load
of 40 to 100. The signers were 7, and 20 for the last two rows. [Raw results](../bench/results/receive.jsonl).

| Deposits in a block | Client | Confirmed | Anchored | Final |
|---|---|---|---|---|
| 5,000 | Go | 26,259 to 30,357 | 20,143 to 22,040 | 20,911 to 22,918 |
| 5,000 | TypeScript | 5,526 to 5,705 | 4,183 to 4,761 | 4,513 to 4,804 |
| 200 | Go | 7,067 to 11,188 | 7,779 to 8,371 | 7,621 to 8,868 |
| 200 | TypeScript | 1,505 to 1,740 | 1,434 to 1,520 | 1,236 to 1,390 |
| 20 | Go | 1,677 | 2,005 | 1,826 |
| 20 | TypeScript | 242 | 151 | 139 |

With few deposits in a block the cost is the block's pairing, so Go is under 5,000 a second there and TypeScript under 1,000: that one does 7 to 12 blocks a
second, which is still over ten times the chain's pace. The proxy adds delay and a window of 1 MiB, but no slow start or loss.

**What was slow at first.** The version before that, 03c3634 as it stood before a rebase, gave Go 10,200 to 17,200 a second in full blocks, and 2,200 to 3,500 with 200 in a
block (TypeScript: 907 to 1,290). The gateway read a page and a head again for every entry, and stopped after 50 ms; the client asked
the base node about one anchor at a time. 4dbd3d7 changed all three together, so their shares are not known. TypeScript checks
senders' signatures with WebCrypto, and in JavaScript only those that it refuses, since ZIP-215 accepts more. A sender who makes such odd
signatures on purpose can slow it to the JavaScript's pace, for a fee each.

**Anybody can ask.** A request takes on nothing more after 150 ms, 64 blocks or 4,096 transfers, and lets others go first between its
steps. It never waits, so it holds nothing: a client that has caught up asks four times in a block interval.

**A wrong guess.** The first client turned to the next gateway whenever one had been quiet for 4 s, to get past one that holds back.
But whichever gateway is read from can leave a payment out, so that gave the power to every gateway in the list, the least trusted too.
Since 03c3634 it only asks the others for one receipt, and turns once one of them has proven a payment that the first still does not
give. Where a gateway says to go on from is held only against that gateway.

## Statements

Nodes keep no old balances, so no opening balance has a proof. A statement proves the latest balance and works back through proven
movements. It adds up by construction, so the question is what a gateway can leave out. Not a payment from the account, after the
first one shown: their nonces must run up to the proven one. A credit, yes, and it then turns up in the opening balance. So when
working back ends at 0 with nonce 0, the statement is proven complete; otherwise it says that it is not. The price is that a
statement for last year reads everything since.

A producer's fees are in no transfer's history, and only the whole block proves their sum. Fees below the reserve reach the account
only if it exists, which has no proof either. The sums decide: if it did not exist, counting them gives a start below 0.

## Checking without cgo

Nodes keep blst. Without cgo the same few functions come from circl, and the shared vectors are both made and checked again with it,
natively and as WebAssembly under Node. For Android and Windows the client is only compiled: the one Wine to hand was too old to start a Go
program. Reading the Windows path showed two faults in the file store, which truncated a file opened to append and synced a folder; their
mending has not been run there.
