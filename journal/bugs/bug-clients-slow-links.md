# On a slow or distant link, a payout was never paid and a backlog never credited

**Found by** a tester of the clients, on real processes.

**How it showed.** Over 1 Mbit/s, `send --csv` with 8,000 rows paid none in two minutes, and a statement never ended, though the data needs 25 s. And over TLS at a round trip of 300 ms,
TypeScript's `incoming` gave none of 5,000 waiting payments, however fast the link.

**Cause.** A batch or a bundle had a fixed size and a fixed time, and one that ran out of time was repeated as it was. Node also kept HTTP/2's default window, which lets 64 KiB through in a round trip.

**Fix.** In Go and TypeScript, a large request that fails slowly quarters the size of the next ones to that gateway, down to 256 transfers. Each quick answer doubles it again.
Node now has a window of 4 MiB.

Some replies cannot be split: a whole block, which proves a payout that is run again later; a page of history or tenures; and a first proof with many changes of signers.
Two testers found the block after the first fix, and a developer the rest, by running their cases again. Three things mend those:

- After a reply that began and did not end in time, or a block that ran out of time, the call's next try gets twice as long, up to 32 times. A quick refusal earns nothing.
- A block confirms all of a payout's rows that it has. Before, each small batch fetched the same block again: 513 of 8,000 rows were proven in 150 s.
- If the reply to a small post runs out of time, the next post asks for no proof, and the proof is fetched apart.

**Test.** `client/portion_test.go`, its twins at the end of `queue.test.ts`, and "a far gateway can send a whole bundle…" in `http2.test.ts`.

**Cost.** A client takes two or three timeouts to find the size. After a gateway has hung, it needs five quick answers to be back at full batches. A gateway that drips its replies can hold a call for about as long again as the call has already lasted, while no other answers. Below about 200 kbit/s even the least size runs out of time.
