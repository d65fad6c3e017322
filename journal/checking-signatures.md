# One term for each sender in a batch

**Problem.** Checking signatures is most of what a signer does for a transfer, and the library's batch
check was already the quickest measured.

**Idea.** A batch check multiplies two points for each signature: R by a 128-bit number, and the
sender's key by a 253-bit one. The second is over half the cost. Most of the peak comes from bulk
senders, and all their signatures can share one such term. The library does not do that, so
`ledger/batch.go` writes out the equation on the library's curve arithmetic.

`go test ./ledger -bench AllSigned`, old and new alternately, three runs each on a busy machine; µs a transfer:

| Transfers, senders | Library | Shared terms |
|---|---|---|
| 64, 64 | 24.9, 25.1, 30.4 | 22.1, 26.1, 24.4 |
| 1,024, 1,024 | 16.2, 16.8, 17.9 | 16.5, 19.8, 16.6 |
| 1,024, 400 | 16.4, 17.7, 17.2 | 10.7, 14.6, 11.9 |
| 1,024, 10 | 15.3, 17.9, 16.7 | 8.2, 9.7, 9.2 |
| 4,096, 1,600 | 16.7, 17.4, 16.4 | 11.1, 11.5, 11.6 |

It gains nothing when every sender is different, and about 30% otherwise. Batches of 4,096 were
expected to gain more and did not, so they stay at 1,024.

**The risk** of own cryptography is that batch and single checks disagree, which would split signers
over a block. Tests compare them on all 64 pairs of torsion points, on unreduced scalars, and on two
forgeries by one sender that would cancel without the random factors; a fuzz test compares the rest.
