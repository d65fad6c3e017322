# A load that costs less than what it measures

## The problem

At 30,000 single payments and 120,000 reads a second, `quillway load` ran 8 to 15 s late on 32 cores, so the run measured the load.
It could not ask for proofs without the whole Go client, and its senders were a few busy accounts, which flatters every cache.

## What was tried

Each figure is one run of 10 s on a machine of 32 virtual cores, shared with the network. "Singles" is 15,000 payments and 60,000 bare
reads a second over TLS, with no history. "Batches" is 120,000 a second, with a history.

| Step | Singles: µs a request; lateness p99 | Batches: µs a transfer; lateness p99 |
|---|---|---|
| Before | 146; 3,564 ms | 36.6; 358 ms |
| A small HTTP/2 client, `segmentio/encoding` for JSON, keys derived before the run, the history encoded in chunks | 52; 63 ms | 15.9; 47 ms |
| No goroutine for a request, fewer threads, requests kept together in one write, and remembered headers | 28; 149 ms | not run |

The parts of each step were not timed apart. With proofs, on shared connections, the load took 26 µs a request where the gateways took 129.

**A connection for each wallet costs both sides.** With `--connections 4000` and proofs, the first step took 113 µs a request and the second 63, where the gateway took 156. Most
of what is left is TLS, system calls and waking the reader, which the gateway pays too.

**A wrong guess: that goroutines are cheap enough.** The first step kept one for each request. At 30,000 singles with proofs it still ran 10.7 s
late, while using only 2.9 cores. A fifth of its time was `select`, and a tenth was waking threads. So a waiting request became plain data (an
`errand`), which gets a goroutine only to pause before a retry. The command also lowers `GOMAXPROCS` to what the traffic needs.

**Patience with a full pool.** With a pool for each wallet, a swamped gateway lowered its credit and every pool dialled more connections. Handshakes then took a tenth of
the load's time. A wallet now has one connection, and its requests queue there.

**A network that refuses for a minute.** Offered 250,000 a second, a network collapsed, and two million open transfers each kept up to 32 tries. The load took 40 GB and ran
6.8 s late. The records of a batch now share their tries. At 150,000 requests a second, on a machine that was 85% busy, the one dispatcher ran 1.7 s late, so a crowd of requests is now begun on several cores.

Neither of those two changes has been timed on a quiet machine.

**Planning one second while the last is signed** showed no gain, and was dropped. On four busy cores, shared with a mock gateway, 250,000 a second in batches ran 0.6 to 3.7 s late with
it (four runs), and 1.0 to 2.1 s late without (four runs). The load used about 12 µs for a transfer there, history included.

## The audit

It now looks up a block's accounts and ids on every core, and checks one block's signatures on every core. Three million transfers took 34 s on four cores, or 38 µs of a core for each.
Most of that is signatures. The nodes' own check is five times quicker, but the audit is a second opinion, so it keeps the library's.

## What stays honest

- A wait still runs from when the transfer was due, through every retry.
- With `--proofs`, a confirmation with no proof does not end the wait. One proof in 100 is checked, drawn at random, and the report counts both kinds. The audit checks every answer against the chain.
- A seed gives the same traffic as before, so no drill's workload changed.
- A signature from the table costs a node as much to check as any other.
