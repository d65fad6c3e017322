# What we sent did not get through a proxy's limit on size

**How it showed.** A full batch has 2.9 MB, and nginx takes 1 MB by default. The clients sent a refused batch again unchanged, for ever. A stream of 1,000 accounts had a URL of 73 kB, where proxies take 8 kB.

| Sender | Largest | Now |
|---|---|---|
| Batches, in Go and TypeScript | 2.9 MB | 413 halves the size of a request, down to one transfer or exchange. 400 and 403 do so down to 6 kB, and a hang-up down to 92 kB. |
| Event streams, in both | 73 kB of URL | Over 24 accounts go in the body of a POST, of up to 67 kB. If that is refused, the URL is tried. An id over 256 bytes is refused. |
| Webhooks | 90 kB | [Under 20 kB, and divided if refused](refused-webhooks.md) |
| Python, the explorer, and calls to base nodes and Bitcoin | One transfer or transaction | Unchanged |
| An offered switch | Under 1 MiB | Unchanged. It is one signed document, of about 600 bytes for each signer. |
| Tokens in headers | 49 bytes | Unchanged: their form was already checked |

A batch's pieces go side by side, up to 32. Sent in turn, each would wait for a block: 20,000 rows through a limit of 100 kB would take 78 blocks. A limit is forgotten after five minutes, so a passing 403 does not slow a client for good.

**Tests.** `client/pieces_test.go`, `sizes.test.ts` and `TestAStreamTakesItsAccountsInABody`.

**On real processes,** behind HAProxy with a limit of 100 kB, a payout of 10,000 rows took 6.6 s, and 4,000 payments from TypeScript 4.3 s. Each was one run.

**What is left.** A stream of many accounts cannot pass a proxy that refuses both its URL and its body, such as one of 1,000 accounts where bodies end at 64 kB. Nor can a switch pass a limit below its own size.
