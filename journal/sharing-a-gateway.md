# Sharing a gateway between clients

**The problem.** Nothing in a gateway knew one client from another. It had a fixed quota for each thing that somebody had thought of:
requests, waiters, streams, bodies, headers, whole blocks. Whoever came first filled one, and whatever had no quota was free. Forty-five
waiting requests padded with spaces left 0 of 2,402 honest transfers confirmed; one stream that named an account 1,000 times took 6 GB.

**Three scarce things, and no price list.** A limit for each client on each of those quotas would have mended the attacks that we knew, and
refused a partner's backend in calm. Instead every request is charged for what it really takes, and nothing binds until something is full.

- *Time.* Work runs in a few slots, and a client is charged for as long as it holds one, so disk reads count too. A connection's reader
  holds a slot whenever it has bytes in hand, which covers handshakes, pings and reset streams with no rule of their own.
- *Memory.* Bodies, waits, streams and untaken replies are one limit. No write blocks, and no handler waits for a client: what a client
  has not taken is memory that it holds. That removed seven quotas and the rules for crowds of slow clients.
- *Connections.* One whose buffers have grown counts as several.

**A request goes forward.** A handler returns a response or a pending result. That is also why HTTP/1.1 left net/http's server, which keeps
two goroutines for a wait; net/http still parses it. Huma serves the routes that answer at once, and only describes the others.

## Under attack

`quillway drill abuse`: 1,000 transfers and 4,000 reads a second, over TLS. One run, on 32 cores that others kept at a load average of
40 to 110. No request of the newcomer's failed, and the audit was clean.

| | Honest p99 (3 s) | A newcomer's read, with its handshake, p99 (250 ms) |
|---|---|---|
| Each of ten attacks, directly | 2.02 to 2.13 s | 11 to 93 ms |
| Each, through HAProxy | 2.02 to 2.43 s | 8 to 238 ms |
| All together, with attacks between nodes | 2.38 s | **336 ms** |
| The same, through HAProxy | **4.13 s** | **335 ms** |

The load's own reads had a p99 of 114 ms over the whole run. The gateways' peaks were 855 and 785 MiB, against a bound of 1,087.

**A second run, of dd503bc's gateway at a load average of 200 to 450, broke that bound: one gateway took 1,129 MiB.** The cause was not
found. The soft limit below follows the live heap, which a starved collector overstates. No request of the newcomer's failed, but the honest p99
was over 3 s in four of the 22 scenes (9.0 s at worst), and the newcomer's reads were over 250 ms in four (1.3 s).

- **Counting was not enough for memory.** With 319 MiB charged, 490 were live and the process took 1,751: the collector's headroom was the
  rest. Requests now get 256 MiB, and a gateway has a soft memory limit that rises only if honest blocks need it.
- **HAProxy in HTTP mode was the weakest part.** With TLS ended there and HTTP/2 behind it, the countless waits alone had it reset the
  newcomer and answer 503. Under the forgeries it held 2.5 GB, and five connections to gateways for each of a client's. In TCP mode it has nothing to
  exhaust but connections. The price is that it balances connections and not requests, so a gateway that is not ready asks its
  clients to connect again. The HTTP config is the one that first landed, in the parent of 7bbcdfe.
- **Attackers in the drill's own process made the honest load 3.8 s late,** and that looked like the gateway's failure. With a proxy
  that took half as many connections as its gateways, the newcomer was also refused 110 times when all attacked together.

### What the drill missed

A later attack aimed at work that no slot covered. One gateway with four cores' worth of threads, in cleartext, with blocks of up to 50,000 transfers
in its bucket and 500 honest transfers a second. Each figure is the p99 of about 100 honest reads, of the worst of three kinds. The machine's
load average was 290 to 720 before and about 220 after, so only the large differences mean much. The drill plays none of these; each fix has a test.

| Attack | Cause | Before | After (42fbc55) |
|---|---|---|---|
| 64 HTTP/2 connections repeat a 3.7 KB query, at 13 bytes a time | One read could be any amount of work, and was charged 2 ms. A turn now ends after 5 ms. | 186 ms | 35 ms |
| Four addresses resume 400 streams in large archived blocks | Pages were unpacked outside any slot. They now have a queue of their own. | 377 ms | 26 and 72 ms |
| Four addresses keep 8,000 pages of 1,000 archived transfers open | The same; and a page that waited for the bucket was charged 34 KB, whatever it held. | 425 ms | 191 ms |
| One address does so | | 186 ms | **325**, 135 and 145 ms |

## What a waiting payment costs

`bench/gateway`: 5,000 single waiting payments a second and no reads, in cleartext, at a gateway on four cores. Three alternate runs of
c750059 and dd503bc, on a 32-core AMD EPYC machine that ran only the two rows side by side. [Raw](../bench/results/gateway.jsonl).

| µs of the gateway's whole process for a payment | c750059 | dd503bc | Ratio of medians | Target |
|---|---|---|---|---|
| HTTP/2 | 276, 284, 297 | 120, 114, 132 | 0.42 | 0.33: **missed** |
| HTTP/1.1 | 304, 298, 315 | 166, 172, 192 | 0.57 | 0.50: **missed** |

Single transfers are gathered for up to 10 ms and checked together, with no goroutine each. Reading a crowded HTTP/2 connection every 4 ms,
and not for each packet, took reading from 31% of a profile to 12%. That helps a backend, and not a wallet with a connection of its own.
What is left is flat: signatures 14%, the outbox 9%, waking and replying 27%, the scheduler 9%. Over HTTP/1.1 a write for each reply is 12%,
parsing 12%, and the collector has ten thousand stacks to walk. Nearly full, on one core of a busy machine, a payment over HTTP/2 took 54 µs.

**100,000 streams,** each for its own account, over TLS, beside 5,000 payments and 20,000 reads a second on the same four cores: every
stream heard every block, 0.54 s after its seal at the median and 1.28 s at p99. The gateway used 2.3 cores and 700 MiB, and payments had a
p99 of 2.05 s. One run. Streams find a recent block's transfers in a sorted list in memory, and share the JSON of its event.

## Overload

The target was 80% of a gateway's best when it is offered four times that. **It is missed.** One core, single waiting payments for 16 s, and
30 s more to finish; single runs on a busy machine. c750059's best on one core is about 7,000 a second.

| Confirmed a second, when offered | 26,000 | 50,000 |
|---|---|---|
| Connections take turns | 8,196 | |
| A client's oldest connections go first (kept) | 20,952 | 3,266 |
| The same, and one that is a second behind has its submissions refused unchecked (cf3300c) | 3,999 | 4,394 |

At 50,000 the load was itself 35 s late, having 400,000 requests open, so four times was not measured on this code. Two things are in the way.
Wallets that time out send again, so what must be read grows to many times what is offered, and reading a repeat costs a good part of what a
payment does. And busy senders make most of the traffic, so each transfer that is refused or left unread strands hundreds behind its nonce.
That is why refusing did harm: it made gaps where waiting made none.

The first runs confirmed under 900 a second, and I blamed the gaps alone. A dump of goroutines showed 245 readers ready to run: each yielded
after it had released its slot, so the slots bounded nothing, and the node starved. Moving a timer for each batch also had the runtime go
through every wait's timer, for 15% of the core. The attacks, the profiles and the streams above were measured before those two were mended.
