# Believing that an index is complete

**The problem.** A gateway checks each transfer that an index points to, but nothing showed that an index had left one out. It took the word of any key that was ever listed, even one that was unlisted for lying.
With the right to write to a shared bucket, such a key could make an honest gateway say `not_found` or `nonce_used` of a paid transfer.

| Option | Outcome |
|---|---|
| Trust only the keys that are listed now | Not built. A listed gateway can lie too, and the history that an honest one wrote before it left would be unreadable. |
| Say `nonce_used` only on finding the other transfer | Not built. It leaves `not_found` and histories wrong. No index is by nonce, so the search would read an account's whole history, at the choice of any sender. |
| **Compare an index with its blocks before believing a denial** | Chosen. It covers all three answers: each now rests only on indexes that the gateway has made or compared itself. |

The comparison sums the entries of both sides under a secret key, so it holds only a few blocks or one part in memory. Each part is also encoded again, since a false directory could hide a true entry.
A false index is made again. A gateway leaves a signed note beside a merged index that it has found sound, so neither a restart nor a lost disk repeats the work.

## What it costs

- **1.0 to 1.2 µs for each archived transfer, once for each gateway** (`BenchmarkAudit`, three runs, a million transfers, a bucket in memory, a busy machine). By calculation a day at 5,000 a second takes 8 minutes, and a year two days.
- **One read of all the bucket's blocks and indexes,** which S3 charges for, and which may well be slower than that. It was not timed on S3.
- **Meanwhile, denials and histories over those blocks are `unavailable`.** A transfer that the index does have is served at once. This falls on a new gateway with a copied or shared bucket,
  and on every gateway at its first start after 82e19f7, which merged indexes that it had not compared.

**Tests.** `TestAListedGatewaysFalseIndexNeverHidesATransferAndIsMadeAgain`, `TestAnotherGatewaysIndexFindsTransfersAtOnceAndIsAuditedOnlyOnce`, and the rest of `internal/archive/audit_test.go`.
