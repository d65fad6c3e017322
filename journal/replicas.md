# Replicas of a service

**The problem.** Two processes with one key were each given an order of 500 for one shop. Both were told `confirmed`, and the shop got 500, because both had signed the same bytes.
Tags ended the false answer, but the two still took the same nonce, so one order was rejected, and an order that was given to both could be paid twice. A service could not run two replicas.

**Chosen: choose the nonce, sign and save under one row lock,** which the server takes away from a replica that stalls for 2 s. Two other designs were reasoned about, and not built.

| Design | A replica dies or freezes | What counts against it |
|---|---|---|
| A counter hands out nonces, and each replica then signs and saves | It leaves a nonce with no transfer. The others must wait, guess that it is dead, and fill the gap for a fee. | Two commits for each payment, and two replicas can spend the same funds. |
| No lock: sign, save unless another has saved first, and else sign again | Nobody waits. | A payout that takes a second to sign never wins against a stream of single payments, and nor does a slow hardware module. |
| One lock | It leaves nothing, or a signed transfer that anyone can send. | A frozen replica costs 2 s, and the account makes one commit at a time. |

**Each replica sends what the others saved.** It has read those transfers anyway, to find a free nonce. That settles two problems with no further mechanism. A dead replica's transfer goes out with the next payment, and not when
that payment's 4 s of patience have run out. And every gateway in use has an unbroken run of nonces, so replicas need not agree on a gateway. The price is up to one copy of each transfer from each replica. It was not measured in full blocks.

**The server's timeout for an idle transaction is not a lease by itself.** It does not run while the server waits to write to a client that has stopped reading, so the schema sets `tcp_user_timeout` too. Nor does it run between the
messages of a statement with parameters, so the stores send each call as one message. A replica that is still signing sends a trivial query every 500 ms, between signatures. A timer would have kept the lock for a signer that hangs.

## What was measured

All of it is `test/postgres`, with PostgreSQL 15 and blocks every 2 s. The devnet, the server and the replicas shared five cores, and a disk that other work kept busy.

| A replica is | Until another had saved its payment | Until that was confirmed |
|---|---|---|
| killed while signing, or killed or frozen after saving | 0.01 to 0.08 s | 1.6 to 2.0 s |
| frozen while signing, or cut off in the middle of a message | 2.0 to 2.1 s | 3.7 to 4.1 s |
| frozen while it reads 50,000 transfers | 2.4 to 2.5 s, to get the lock | |

Then eight replicas paid for 30 s. Every order was given to two of them at once, and all eight credited the deposits. The faults were one every 1.5 s: kills and freezes of replicas, and four kills of the database.
A wait runs until the first replica says `confirmed`.

| Orders a second | Faults | Replicas | Median wait | p99 | Longest |
|---|---|---|---|---|---|
| 20 | yes, four runs | Go | 1.2 to 1.3 s | 3.3 to 3.8 s | 7.7 s |
| 20 | yes, three runs | TypeScript | 1.3 to 1.6 s | 3.6 to 4.6 s | 5.8 s |
| 20 | yes, on two cores | Go | 1.2 s | 3.5 s | 5.6 s |
| 20 | yes, on two cores | TypeScript | 1.7 s | 5.5 s | 7.4 s |
| 50 | no | TypeScript | 1.2 s | 2.2 s | 2.4 s |
| 100 | no | Go | 1.1 s | 2.1 s | 2.2 s |
| 100 | no | TypeScript | 8.6 s | 20 s | 21 s |
| 300 | no | Go | 32 s | 73 s | 74 s |

The last two rows are overloaded, and yet each order was paid and credited once. At 300 a second the TypeScript replicas had not caught up after two minutes. Both runs at 300 came before one saving: a turn that saves nothing
now rolls back, where it had committed and so waited for the disk. Saving the payments of concurrent calls in one turn would raise the ceiling. It was not built, because `SendAll` gives a busy caller the same.

One more run with faults failed because the shell that had started it ended. A frozen replica then died of `SIGHUP`, and the test fails on any death that it did not cause.

With a million transfers in the table, which took 700 MB, taking the lock and reading the news took 1 to 3 ms. A wallet's `go mod tidy` fetches the same 20 modules as before, and 25 if it imports the store.

**The tests can fail.** They did for each of these planted bugs: no row lock, no `synchronous_commit`, either timeout missing, no renewal, not sending the others' transfers, and not noticing a cursor that has gone back.
The test's server has `synchronous_commit` off, and so without the schema's own setting a `kill -9` lost saved transfers. The alarm for a restored database then went off, as it should.

## What it does not solve

A database that forgets commits forgets refs, and the chain cannot give them back, because a ref is never sent. The store [stops the account](../docs/wallets/postgres.md#if-the-database-loses-data) when it notices, but it may notice late.
