# Serving more wallets from each gateway

**The problem.** Real wallets pay one at a time, wait for a proof, and read four times as often. At 82e19f7 a gateway spent over 120 µs on each such request, where a socket's read and write take about 11.
The aim was 40% of that, and 25,000 payments with 100,000 proven reads a second on 8 cores. **Both were missed:** the cost fell to 48% with the beat, which was then taken out, and to 56% in one run without it. And that rate takes all 8 cores.

## What changed

- **The path of a request.** A proven read is answered on the goroutine that read it, without Huma, a queue or a check of its own proof. No proof passes through the JSON encoder, and its buffer is used again.
  A reply is one TLS record. Its headers are compressed with one short list, because x/net's four maps missed the cache, and took 4 to 7% of the time.
- **Proofs as bytes.** The reply is its usual JSON, a newline, and the proof. So one form serves three calls, and the clients' checks did not change. The Python example still takes hex.
- **The beat,** [since taken out](#the-beat-lost). An epoll of the gateway's own wakes the readers of busy connections together, every 4 ms, and spares each the read that finds nothing.
  Each connection keeps its goroutine, so fairness, flow control and the tests in simulated time are as they were.
  A full event loop was not built, and no library's was timed: Go's TLS and x/net's framer both want a reader that can block.

## What each gained

Microseconds of a gateway's processor for a payment and four proven reads, over TLS, from `bench/target gateway-cost`. Each figure is one run of 10 s, not audited, with one proof in 100 checked.

| | 2 busy cores, 1,500 payments a second | 8 quiet cores, 8,000 a second | Mbit/s written, at 8,000 |
|---|---|---|---|
| 82e19f7 | 861, 932 | 732, 722, 750 | 1,120 |
| The path of a request | 638, 589 | | |
| And proofs as bytes | 581, 554 | 410 | 601 |
| And the beat | 525, 530 | 393, 350, 322 | 601 to 607 |

In three more pairs on the busy cores, at 2,000 a second, the beat took 492 to 501 down to 466 to 468.

Higher rates on the 8 cores, one run each:

| Payments and reads a second | p99 of payments; of reads | Cores used | |
|---|---|---|---|
| 15,000 and 60,000 | 2.13 s; 73 ms | 5.2 | Audited. It wrote 1,131 Mbit/s, disk included, against 1,000. |
| 25,000 and 100,000, without the beat | 3.3 s; 1.7 s | 7.8 | |
| 25,000 and 100,000 | 6.7 s; a fifth failed | 7.7 | Audited and profiled, and 2 s longer. |

The last two runs differ in too much to show whether the beat does harm at the limit. Two overloaded pairs on the busy cores were too noisy to tell, and one run with the beat was stopped after 65 s.

**What is in the way.** The kernel takes 27%, mostly in writes, which on loopback include the delivery. Nothing else takes over 8%, and much of it looks like cache misses on each connection's state.
Past the limit, reads queue so that payments can go first, and a queued read needs a write of its own. So a gateway that is just too slow gets slower.

A balance proof's path ends in zeros: 320 bytes with 2 million accounts. Leaving them out would meet the gigabit in the benchmark, but save only 96 bytes with 200 million, so it was not done.

**The beat first lost a wake.** It took any wake from Go's poller for a ring of its bell. After a false one the bell stayed armed, and could ring unheard, which left every connection waiting for one more packet.
A reviewer's stress test found that. The poller now asks the bell itself (`TestABellThatRangBeforeTheWaitIsHeard`). The figures here are from before that fix.

## The beat lost

It was then timed alternately against a build without it, three times each, on 8 cores of another machine, whose host was busier. Runs were 8 s long, and not audited.

| | With the beat (bbce5445) | Without |
|---|---|---|
| µs for a payment and four reads, at 8,000 a second | 487, 426, 412 | 431, 471, 460 |
| p99 at 25,000 payments and 100,000 reads | 9.0, 3.5, 7.3 s | 3.3, 8.1, 7.7 s |

The medians differ by 7%, which is inside the spread, and the limit did not move. That does not pay for 350 lines of our own beneath every connection, which had already hung once. Commit 229ee79e has the code.

## Storms

A gateway of one core, with 500 payments a second from connected wallets, in single runs on a busy machine:

| Storm | Payments' p99 before | After |
|---|---|---|
| Up to 7,500 hellos a second | 38 s, and most unconfirmed | 2.09 s |
| 80,000 reads a second on 2,000 connections | 35 and 40 s | 2.21 s |

On a quiet core with 1,000 payments a second, it was 2.05 s under up to 15,000 hellos, and 2.11 s under 200,000 reads. How long new wallets wait in such a storm was not timed.

**Handshakes never yielded.** A slot's holder gave up the processor after each millisecond of its own work. Each handshake has a new goroutine, so none reached that, and they took the core from the classes that did.
A queue now counts that time for all its holders, and the loop that accepts yields too. Those two alone gave the 2.09 s. Skipping the hellos of clients that have gone then freed a fifth of the core.

**Credit did not stop the reads.** We had expected it to, but the queue of connections stayed full, and wallets waited in it. A flood that gives up on a read may send another in its place.
A connection with four reads queued now waits in a queue of its own.

## Not done

[A later round](serving-again.md) took up some of these.

- A flood of payments was run once, on busy cores: offered 50,000 a second, one core put 6,800 a second in blocks. Its best rate was not measured.
- [A flood still gains credit by opening connections](bugs/bug-gateway-reads-starve-payments.md), and [a carrier still gets one share](bugs/bug-gateway-busy.md).
- [The wait after a minute's outage](bugs/bug-gateway-after-a-minute.md) was not timed again.
- A read with no token still keeps a goroutine, charged 32 KiB, while the signers are asked. The load's reads have tokens, but a shipped wallet's read before it pays has none.
