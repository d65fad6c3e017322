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

`quillway drill abuse`: 1,000 transfers and 4,000 reads a second, over TLS. On 32 cores that ran nothing else, dac2424 played the whole drill
once and its two hardest scenes twice more. It met every target, the closest by 4 ms, and every transfer was confirmed. [Raw](../bench/results/abuse.jsonl).

| | Honest p99 (3 s) | A newcomer's read, with its handshake, p99 (250 ms) |
|---|---|---|
| Each of ten attacks, directly | 1.98 to 2.06 s | 7 to 33 ms |
| Each, through HAProxy | 2.01 to 2.10 s | 7 to 78 ms |
| All together, with attacks between nodes | 2.24, 2.16, 2.10 s | 164, 106, 146 ms |
| The same, through HAProxy | 2.69, 2.16, 2.16 s | 196, 246, 142 ms |

The highest peak of a gateway was 828 MiB, against a bound of 1,087. A newcomer's slowest stream or block took 544 ms.

cf18b2d, before [the fixes below](#what-a-starved-gateway-kept), played those two scenes three times there: at worst 2.30 s, 189 ms and 763 MiB. So the fixes bought no speed.
Its third run **failed**, because the forgeries were never heard. The attacker signed them while its other attacks ran, which elsewhere took 4.9 s of a
scene's six. Since b67a703 they are ready beforehand, so every earlier run of all together was gentler than it should have been.

### On a busy machine

The first run was on 32 cores that others kept at a load average of 40 to 110. No request of the newcomer's failed, and the audit was clean.

| | Honest p99 (3 s) | A newcomer's read, with its handshake, p99 (250 ms) |
|---|---|---|
| Each of ten attacks, directly | 2.02 to 2.13 s | 11 to 93 ms |
| Each, through HAProxy | 2.02 to 2.43 s | 8 to 238 ms |
| All together, with attacks between nodes | 2.38 s | **336 ms** |
| The same, through HAProxy | **4.13 s** | **335 ms** |

The load's own reads had a p99 of 114 ms over the whole run. The gateways' peaks were 855 and 785 MiB, against a bound of 1,087.

**A second run, of dd503bc's gateway at a load average of 200 to 450, broke that bound: one gateway took 1,129 MiB.**
No request of the newcomer's failed, but the honest p99
was over 3 s in four of the 22 scenes (9.0 s at worst), and the newcomer's reads were over 250 ms in four (1.3 s).

- **Counting was not enough for memory.** With 319 MiB charged, 490 were live and the process took 1,751: the collector's headroom was the
  rest. Requests now get 256 MiB, and a gateway has a soft memory limit that rises only if honest blocks need it.
- **HAProxy in HTTP mode was the weakest part.** With TLS ended there and HTTP/2 behind it, the countless waits alone had it reset the
  newcomer and answer 503. Under the forgeries it held 2.5 GB, and five connections to gateways for each of a client's. In TCP mode it has nothing to
  exhaust but connections. The price is that it balances connections and not requests, so a gateway that is not ready asks its
  clients to connect again. The HTTP config is the one that first landed, in the parent of 7bbcdfe.
- **Attackers in the drill's own process made the honest load 3.8 s late,** and that looked like the gateway's failure. With a proxy
  that took half as many connections as its gateways, the newcomer was also refused 110 times when all attacked together.

### What a starved gateway kept

I suspected the soft limit, which follows the live heap. But with a gateway's 32 threads confined to two cores, the limit never moved. What stood
out was 9,060 goroutines for 1,563 connections. Three things stopped being charged when they were evicted, and then waited for a slot. The less
time there was, the more of them piled up; and the soft limit would have taken them for honest blocks, and risen.

| Charged to nobody | Now |
|---|---|
| The reader of a closed connection, with its stack and buffers | It leaves the queue, and ends. |
| A wait that was cut short, until its answer | Such waits share 32 MiB. Beyond that, the largest holder's get `overloaded`. |
| An evicted handler that had blocked, with its stack | It goes ahead of its client's other requests, so it ends before they begin. |

That run also reset a newcomer twice. While more than 256 evicted connections had yet to close, the listener refused whoever came next. It now waits for them.

Each has a test that starves the server by holding its slots. **The 1,129 MiB was not reproduced,** so these are its likely cause and not a
proved one: starved in this way, the old gateway took 746 MiB on two cores, and one with the first two fixes 749 on one. The collector's limit is still soft.
A starved gateway is still slow: on that one core the honest p99 was 6.3 s and a newcomer's reads 5.1 s. The old one's reads were 6.8 s there, and it
read too slowly to fill its memory.

h2spec 2.2.1, against `front` with a handler that answers at once, found that a wider window was used before it was acknowledged. With that mended it passes
140 of 145 cases. Four send data on a stream that has closed, which is ignored, and one a bad preface, which is answered in HTTP/1.1.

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
