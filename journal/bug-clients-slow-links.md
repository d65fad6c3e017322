# On a slow or distant link, a payout was never paid and a backlog never credited

**Found by** a tester of the clients, on real processes.

**How it showed.** Over 1 Mbit/s, `send --csv` with 8,000 rows paid none in two minutes, and a statement never ended, though the data needs 25 s. And over TLS at a round trip of 300 ms,
TypeScript's `incoming` gave none of 5,000 waiting payments, however fast the link.

**Cause.** A batch or a bundle had a fixed size and a fixed time, and one that ran out of time was repeated as it was. Node also kept HTTP/2's default window, which lets 64 KiB through in a round trip.

**Fix.** In Go and TypeScript, a large request that fails slowly quarters the size of the next ones to that gateway, down to 256 transfers. Each quick answer doubles it again. A whole block, which proves a payout that is run again later, cannot be split, so its time doubles with each try. The tester found that one after the first fix.
Node now has a window of 4 MiB.

**Test.** `client/portion_test.go`, its twins at the end of `queue.test.ts`, and "a far gateway can send a whole bundle…" in `http2.test.ts`.

**Cost.** A client takes two or three timeouts to find the size. After a gateway has hung, it needs five quick answers to be back at full batches. Below about 200 kbit/s even the least size runs out of time.
