# A payment in one request

**The problems.** The published wait ended at a gateway's unproven word, after one request that no shipped client made. `Send` made three in a row: a proof
of the balance, the transfer, and its receipt. And a gateway could have a payment called confirmed that was never made, by showing a new wallet an old balance, so that
it signed the very bytes of an earlier, equal payment.

## A tag, and not a date

One cure for the second problem is to refuse an old balance. But a header's date may be far from a phone's clock, an outage makes every true proof old, and an equal payment may be
only ten seconds old. So each payment gets [8 random bytes](../docs/wallets/send.md#keep-the-store), which cost 5% of a transfer. The tag is also what makes the next step safe:
a wallet that remembers a used nonce is now told `rejected`, where it could have been told `confirmed`.

## Remember the account, and attach the proof

A wallet signs from the account that it proved in the last minute, and the reply to its transfer carries the proof. The gateway builds each block's Merkle tree once, so a
proof costs it no hashing. A single payment still goes as a batch of one, and the gateway gives that its fast path; so the clients have one way to send, and not two.

Remembering has two costs that were not foreseen. A remembered balance may be too low, so only a new proof may refuse a payment. And a remembered fee may be too low,
which would have left payments pending for good after a rise, so the wallet may correct such a fee once.

From 200 ms away, 200 payments a second, each from another wallet, on a devnet of 4 signers. Three runs each of a small program around `Send`, which is not kept:

| Client | Requests in the wait | p99, ms |
|---|---|---|
| f6bf1b3 | 3 | 2,667, 2,678, 2,729 |
| A new wallet | 2 | 2,460, 2,482, 2,486 |
| A prepared wallet | 1 | 2,248, 2,270, 2,304 |

The bytes are the same, 5.6 against 5.7 KB in all. In a browser there was a fourth round trip, by the rules for other origins: it asks permission before it posts
`application/json`. The TypeScript client now names no type.

## One queue for each gateway

| Option | Why not |
|---|---|
| One request at a time, with all that has gathered | A request waits for a block, so a payment that just missed it would wait two. |
| Go's `StrictMaxConcurrentRequests` | It holds reads behind waits. And by its source, requests that wait count against the limit, so more of them than the limit never start. |
| **A request every 40 ms, 64 open, and no second connection for them** | Chosen. A busy client waits up to 40 ms more, and an idle one nothing. |

None of the first two was built. Retries do not share a request with fresh transfers, since a gateway answers a batch only when all of it is decided.

## Measured with the shipped client

These are `quillway load --shipped-clients` on befc1dd, over TLS, with proofs checked and a clean audit. Other work kept the machine at a load of 40 to 65, though mostly on other cores.
[Raw results](../bench/results/shipped-clients.txt).

| Network and load | Proven wallets, p99 | New wallets, p99 |
|---|---|---|
| 7 signers and 5 gateways in five regions; 1,000 payments and 4,000 proven reads a second, on open connections | 2.62 s | 2.79 s |
| The same, and each new wallet opens its connection | 2.66 s | 3.27 s |
| The same with 500 ms blocks, on open connections | 1.10 s | 1.31 s |
| One gateway on 4 cores, 4 signers, no distance; 200 payments a second | 2.02 s | 2.02 s |
| The same gateway; 5,000 payments and 20,000 proven reads a second, and the reads that prepare; two runs | 2.11, 2.11 s | 2.11, 2.12 s |

At 5,000 that gateway used 2.6 cores, and the two loads had nine. Its reads had a p99 of 253 and 259 ms, of which the loads' own lateness is a part (p99 59 and 81 ms).
Bare requests on the first network gave 2.54 s, in a run a few minutes earlier.

Offered four and ten times what its blocks held (10,000 transfers each) for 15 s, by 32 services with the Go client, a devnet filled every block until the loads
gave up 30 s later. The clients sent and received about 6 KB for each transfer offered, where 1.1 KB would do, so they still resend much that is refused.

**A wrong guess.** The first runs in five regions collapsed at 1,000 a second, with a p99 of 31 s, and it was the load that was late. Its wallets share a verifier, which remembered one
certificate for each height. But gateways have a block's certificate from different tellers, so nearly every proof cost a pairing, under one lock. A service that reads from several gateways
would have met the same.

The drill `shipped-clients` plays these wallets through a dead gateway, one that is cut off, and a silent producer. In simulated time, over three seeds, the worst scene's p99 was 2.62 s.
