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

# Eight at a time

**Problem.** Signatures were still 9.3 of a signer's 11 to 12 µs a transfer. A gateway checked each single payment
alone and then again in its block, and the heir checked everything twice.

**Chosen** (3d85c34). `ledger/wide` does the curve arithmetic on the eight lanes of AVX-512 IFMA, with assembly that avo
writes. It has two checks. One is the batch equation above, by Pippenger's method. The other gives each signature a lane
and a verdict of its own. The sum has a fixed cost of about 200 µs, so it loses below 57 signatures, which is where a
gateway's batches are; and when a sum fails, the lanes find the forgery for 5 µs a neighbour.

`go test ./ledger -bench CheckSignatures`, µs a transfer, hashing included. One run on a shared, busy machine:

| Transfers, senders | Forged | Library | Wide |
|---|---|---|---|
| 8, 8 | | 29.0 | 6.6 |
| 64, 64 | | 26.9 | 8.1 |
| 256, 256 | | 20.2 | 4.9 |
| 1,024, 1,024 | | 17.8 | 3.8 |
| 1,024, 400 | | 13.2 | 2.6 |
| 256, 256 | 1 | 45.3 | 9.4 |
| 256, 256 | all | 96.4 | 53.1 |

A single check was 31 to 37 µs in that run, and stays with the library. Without IFMA a forgery makes its neighbours about as dear as
single checks, so the gateway keeps known forgers out of shared batches.

A whole signer, with `bench/measure --net '--signers 4 --accounts 100000' --load '--rate 10000 --reads 0 --singles 0.05
--subscribers 0 --duration 10s'`, in turn, on a shared and busy machine:

| | µs a transfer |
|---|---|
| c750059 | 17.2, 16.7, 17.1 |
| With IFMA | 9.1, 8.7, 9.2 |
| With the library alone (`--library-every 1`) | 16.6, 17.3, 16.9 |

That is 53% where the aim was half. At this rate signatures are now a third of the profile, and the rest is spread over hashing, votes,
sockets and the disk. At 200,000 a second a signer spent [about 5 µs](ceiling.md#the-runs).

At 25,000 a second the same machine gave 14.8 and 14.4 µs before, and 6.7 and 6.0 with IFMA. It was starved during the third pair: the old
program left most transfers unconfirmed, and the new took 9.2 µs with a p99 of 10.6 s.

On a quiet machine **without** IFMA, c750059 and 5919a16 in turn:

| | Before | After |
|---|---|---|
| 4 signers, 40,000 a second: µs | 18.4, 16.8, 17.0 | 17.1, 17.0, 16.7 |
| 30 signers in five regions, 5,000 a second: µs | 31.9, 28.3, 26.5 | 28.8, 28.7, 28.0 |
| The same: p99, ms | 2,431, 2,425, 2,429 | 2,458, 2,447, 2,429 |

The later commit has many other changes too, among them the gateway's gathering of single payments.

**Nothing twice** (9389013). A gateway or producer leaves out of a block's check what its outbox or pool holds byte for
byte. That needs no cache, and no bound of its own. A signer checks everything.

**The risk** is a false yes, since every no goes to the library. If the library ever overrules one, the process stops
using the package. `signature_check = "library"` turns it off, and every drill has both kinds of signer.

| Held to the library on | |
|---|---|
| Fuzzed signatures, each in a lane; the valid ones as a sum; and that sum with an invalid one put in | 100,004,413 in 532,707 batches, 75% valid, with torsion, small orders, unreduced scalars and points off the curve. No difference. |
| ZIP-215, Wycheproof, speccheck, ed25519vectors | 196, 133, 12 and 768 vectors. ZIP-215's all have keys of small order, which Quillway refuses, so each of its encodings is also tried as R. |
| Field arithmetic | Every choice of seven edge values for five limbs, against `math/big`, with the bound on limbs checked. |

**What the first draft had wrong.** Its factors had 126 bits, so that 16 signed digits would hold them; drawing the digits
themselves gives all 128. It took its own no as final, had its own scalar arithmetic, which is now filippo.io/edwards25519's,
and did not build off amd64. Its field arithmetic was right.
