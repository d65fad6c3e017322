# Running as a service

## Hearing of payments

**The problem.** `Incoming` proves one account by its balance. On 50 idle accounts it made 112 requests a second, so it could not watch 3 million.

**Chosen: fetch every block whole.** The signers' header covers all its transfers, so there is nothing to add up, and the cost does not depend on the number of accounts. The price is the whole chain's traffic, in hex: about 12 MB a second at 30,000 transfers.
A filter at the gateway would cost less, but nothing in a header could prove that a filter had left nothing out.

- A denial has no proof, so the feed asks every gateway before it waits for the next block. A gateway that hangs therefore delays each block by the client's patience.
- A hole is named one block at a time. The range that a gateway claims could be a liar's, and whoever accepted it would skip blocks that exist.
- Three things move money and are no deposit: a seizure, the reserve with which a freeze opens an account, and a rise of supply. Each has a type of its own. A payment to a marked address under rule version 1 reaches nobody, so only its sender hears of it.

**A webhook carries a run of entries, and not one.** Order means one request at a time for each account. The target's busiest payee gets 3,000 payments a second, and an endpoint 20 ms away would have taken 50.

**What waits is on disk.** Two other designs were reasoned about, and not built. With one cursor and a queue in memory, one failing account stops everybody once that queue is full.
With a cursor for each endpoint, an endpoint that was down fetches the chain again, but one failing account still stops its endpoint. Pebble was already among the modules, and a block's webhooks and its cursor are one synced batch.

**Accounts are added by a command, and no file is watched.** Up to 2ce11e47 the notifier read the firm's file again whenever it changed. A file that is cut between rows looks like a shorter list, so deposits were missed,
and two rounds of waiting for the file to lie still left a new file, a start and a stall of 10 s open. The fault was to read a file at a moment that its writer had not chosen.

| Option | |
|---|---|
| Wait longer | Misses a longer stall, and a writer that died. |
| Ask the kernel for a lease, which fails while a writer has the file open | Only on Linux, for the file's owner. Misses a writer that died. |
| Replay old blocks for each new row | A row that is appended after a quiet week replays the week. |
| A last line that says that the file is whole | No spreadsheet or database writes one. |
| Read on a signal | Misses a customer who is paid before the signal is handled, and a start still reads at any moment. |
| **`notify add` and `remove`** | Chosen. The folder keeps the accounts, half a file drops none, and when `add` returns the account may be handed out. |

That removed the waits, and one new customer no longer makes the notifier read 3 million rows again. A change goes through a folder, since Pebble lets one process open it, and a socket would fail while the notifier is down.

**What was measured.** All of it is `bench/notify`: blocks of 60,000 transfers, 3 million accounts, an endpoint on loopback, and two cores of a machine whose load ranged from 30 to 900. The gateway is canned, and has one signer.

| Transfers that pay a watched account | Blocks | Transfers a second | Processor time for each | Most memory |
|---|---|---|---|---|
| A tenth, three runs | all there at once | 122,000, 143,000, 159,000 | 9 to 11 µs | 845 MB |
| All, three runs | all there at once | 16,000, 17,000, 19,000 | 74 to 87 µs | 1,535 MB |
| All, one run | one every 2 s | 29,000 | 57 µs | 1,137 MB |
| All, with the endpoint down for 20 blocks, one run | all there at once | 9,400 | 137 µs | 1,604 MB |

So a firm that is paid by every transfer is at the limit of two cores, and would not catch up after an outage. Nearly every transfer is then a request of its own, and HTTP takes half of the time.

One run had a real gateway, over TLS: 900,000 transfers at 30,000 a second, of which a fifth concerned a watched account. Each took 19 µs. Its two cores were shared with other work, which had half of their time:
it fell 8 s behind while the load ran, and replayed the same blocks at about 50,000 a second.

The paced run began at 115 µs, under a heavier load. Sending the last two blocks' webhooks from memory, with a larger table and no compression, brought it to 67; those three were not timed apart.
Queueing webhooks in the order of their keys, with the table halved again, brought it to 57.

## Replicas

**The problem.** Three replicas of a payout service had 99 of 150 orders rejected, since they took the same nonces, and two creditors credited every deposit twice.

**The first design, in 75133d4,** had every replica sign, one at a time, under a row lock. Each payment cost a turn and a commit, and each replica read and sent what the others had saved. Go held 100 orders a second and not 300, and TypeScript held 50.
It was not ported. Today's wallet also proves that its store accounts for every used nonce, so each of eight wallets would have looked up the other seven's transfers.

**Chosen: any replica places orders in a table, and one at a time pays them** with an ordinary wallet, in batches of whatever has come in 25 ms. Neither wallet had to change. A payer holds a lease of 3 s, and every write names its term.

- **Any failure ends the term.** A save that timed out [may be committed later](bugs/bug-realparts-5.md), but not after the next claim, so the next wallet reads all that was ever signed. The same rule is the whole of the error handling.
- **Every write also names how many transfers there are.** A restore to a backup from the same term would otherwise leave a running payer signing on, with refs forgotten.
- **A refusal is final.** If sending the ref again opened the order again, one replica's caller could refund it while another's had it paid.
- **Orders get their positions under a lock,** so the payer needs only "after the last that I read", and marks none as taken.
- **The price:** a replica that did not pay an order takes the database's word for the result, and an order names no fee, expiry or kind.

**A wrong guess.** The TypeScript payer first held 400 orders a second, and the database was not the cause. It checked each signature of its signer with the JavaScript library, which took three quarters of its time.
It now checks with WebCrypto, and a `PrivateKey` signs with Node's own Ed25519.

**What was measured.** `BenchmarkOrders` spreads single orders over eight replicas, open loop, with 2 s blocks. The devnet, PostgreSQL 15 and the replicas shared a busy machine. Each row is one run, and each order was found on the chain once.

| Replicas | Orders a second | For | Median wait | p99 |
|---|---|---|---|---|
| Go | 5,000 | 20 s | 1.2 s | 2.2 s |
| Go | 5,000 | 60 s | 1.3 s | 2.4 s |
| Go | 10,000 | 15 s | 2.1 s | 4.3 s |
| TypeScript, before the change above | 1,000 asked, 400 paid | 20 s | 22 s | 41 s |
| TypeScript | 5,000 asked, 2,700 paid | 20 s | 12 s | 18 s |

The TypeScript payer is held by its one thread, which signs, checks each confirmed transfer again, and collects garbage. Before the change, a run at 5,000 had not ended after 165 s, and was stopped.
A profile then showed a third of that thread going to small buffers: one for each hash, number and prefix, and a string for each byte of hex. Reusing one buffer took it from 3,700 to 4,400 on a busy machine, in one run each.
That figure counts the last order's wait, so a payer that keeps up for 20 s shows about 4,500.
Then it signed each batch on Node's other threads, and drew its tags together. In three runs each of 25 s, in turn on a quiet machine, that took 3,840 to 4,100 up to 4,390, 4,430 and 4,710.
Only the last kept up, with a p99 of 3.1 s; the others had 6.2 and 5.6 s. What we would take out next is the second check of each signature that the wallet itself has made, a tenth of the thread.

The drill gives each order to two replicas, and twice kills the payer and another, freezes the payer, and kills the server. It passed 20 runs of 20 with both languages mixed. The longest wait in the runs that were read was 10 s.

**A kill of the server is a weak test of durability.** With the schema's `synchronous_commit` taken out, the quick test still passed. Its tables now refuse a commit that would not wait for the disk.
