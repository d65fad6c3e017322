# Ten thousand waiting requests

*Waking at a pace has since given way to [slots](sharing-a-gateway.md), and waits over HTTP/1.1 are data too.*

**The problem.** One 4-core gateway is to carry 5,000 single waiting submissions and 20,000 reads a second, with the
reads' 99th percentile under 50 ms. Each block then ends ten thousand waits at once.

The first runs were 10 to 20 s on a shared 32-core machine whose load average was between 25 and 500. The times are
those of a starved machine, and say only which way a change points. None met the 50 ms; [the last section](#it-was-the-collector) does.

**Huma stays.** I expected its reflection to need hand-written handlers on the hot routes. `BenchmarkHandler` gives 3.7 µs for
a read, 8.4 µs for a submission and 3.1 µs a transfer in a batch, signatures aside. Under the full load the whole process
used about 2.8 cores, or 110 µs a request. In its profile huma and all our handlers were 15%, single signature checks 10%,
and most of the rest Go's HTTP/2 server with its scheduling and system calls.

**Waiters are not listed by transfer.** After each block a waiter looks for its own. Nearly all are in that block, so a
table of ids would save nothing, and there is no second account of a transfer's fate to keep in step with the chain.

**They are woken in order, at a pace.** At first one closed channel woke them all, and reads queued behind them. Now a line
wakes the oldest first, about 33,000 a second on 4 cores. Those who wait for anchors, or have been passed over three times,
stand in a second line. With 5,000 submissions and 5,000 reads a second, a separate probe of reads saw:

| Streams a connection | All at once, p90 / p99 ms | In a line |
|---|---|---|
| 500 | 391 / 797 | 84 / 236 |
| 16,384 | 144 / 301 | 37 / 123 |

With 20,000 reads over HTTP/1.1, the load's own read p99 showed no difference: 409 and 707 ms against 503 and 618.

**Streams a connection.** Go's HTTP/2 server walks a connection's open streams for each frame it writes: 5% of the profile
with thousands of waits on each. A limit of 500 did not make that go away. The table above favours 16,384. Under the full
load, on a machine with little to spare, 500 kept confirmations' p99 to 7.6 s where 2,000 and 16,384 gave 15 and 14 s
and reads that failed, so it is 500. It should be measured again on a quiet machine.

**HTTP/2 is the weak part.** A request passes between several goroutines, and one goroutine serves each connection, so a
connection slows with the run queue. In eight pairs of runs, sending only the reads over HTTP/1.1 lowered the confirmations'
p99 every time, to between 2.3 and 3.0 s in seven of them, from between 4.0 and 16 s. A refusal costs most of what an answer
does, so a lone gateway that is pushed over its capacity stays there while clients retry: once its memory reached 3.6 GB and it
showed no block for 28 s, before the clients gave up and it recovered. A leaner HTTP/2 server, or not reading sockets while
the run queue is long, is what I would try next. Both were [built later](gateway-overload.md).

## It was the collector

On quiet machines the reads' p99 was still 16 to 285 ms, and I blamed the replies. A separate probe of 500 reads a second showed
stalls in the middle of blocks too. A gateway with a backlog of waiters stalled for about as long as the collections in its trace,
730 ms, and walking stacks was about half of the collector's work. Every goroutine that allocates must help a collection, and every read was a new one.

- **A waiter is now data.** Its handler returns, its HTTP/2 stream stays open, and the line starts a short goroutine for the reply.
  Huma still parses the request. Collections at the peak then took 24 to 57 ms.
- **A plain read of a balance is answered by the goroutine that reads its connection,** through the route's own function, with no
  patience. Anything unusual goes to the route. Together these took the probe's p99 from 33 to 8 ms.
- **The load was the other half.** It still reported 74 ms. It keeps two goroutines for each waiting wallet, and its slow reads
  fell on its own collections, 45 to 76 ms every 2 s. It now has room for about ten seconds of garbage. That is a change to the
  measuring and no gain, so the table below has both loads.
- **HTTP/1.1 keeps two goroutines for each wait,** which are net/http's, and each reply is a system call. There the replies do crowd
  out reads, so the line goes at a third of its pace while reads queue. In single runs the probe's p99 went from 197 to 108 and 56 ms.
  Not shrinking stacks made no difference to a collection's 200 ms. A node with many stacks now collects less often, for up to 512 MiB.

Those figures are single runs on a busy machine. These are 8dbbdf3 and 5c64ebd, alternately, on a 32-core AMD EPYC machine that ran nothing
else; other changes lie between them too. Its host was not quiet: in each commit's second round its processors waited 418 and 314 s for
the host's, against 6 and 60 s in the first and under 1 s in the third. Every audit was clean, and nothing was left unconfirmed.

    bench/measure --net '--gateways 1 --accounts 1000000' --load '--rate 5000 --singles 1' --gateway-cores 4

| Gateway's cores, load, seconds | Read p99 before, ms | After | Confirmation p99 before, ms | After |
|---|---|---|---|---|
| 4, the old load, 20 | 27, 15, 17 | 10, **1,707**, 9 | 2,090, 2,078, 2,072 | 2,081, 3,105, 2,076 |
| 4, the new load, 20 | 381, 1,472, 12 | 12, 9, 8 | 2,109, 2,308, 2,070 | 2,071, 2,088, 2,066 |
| 2, the new load, 12 | 104, failed, 147 | 26, **2,877**, 26 | 2,243, 8,520, 2,277 | 2,245, 2,396, 2,253 |
| 4, `--http1`, 14 | 1,168, 349, 133 | 30, **65**, 21 | 2,171, 2,181, 2,124 | 2,107, 2,128, 2,118 |
| The same, collecting as often as before | | 98, 72, 36 | | 2,161, 2,140, 2,179 |

In the run of 1,707 ms the load itself sent 932 ms late, and in that of 2,877 ms, 105. On 4 cores over HTTP/2 the gateway used 1.7 to 1.9
of them, where it had used 2.0 to 2.3. The median confirmation over HTTP/1.1 was 1,259 to 1,331 ms, against 1,221 to 1,337.

On the slower, busy machine, with the new load on seven cores of its own, three alternate runs of 14 s gave 85, 82 and 77 ms before, and
16, 64 and 56 after. The separate probe saw 81, 19 and 63 against 4, 13 and 9, so what is left there is mostly the load's.
**HTTP/1.1 did not meet the target on that machine:** 315 ms in the one run of the final design, when a collection stalled it.
