# BLS for votes, ed25519 for the rest

*Written afterwards,* from [the formats](../docs/reference/formats.md#certificates-and-signer-sets) and git. Votes have been BLS since the first formats
(91b0ae5), and no other scheme was built. Nothing records which others were weighed then, so the verdicts are today's reasoning.
The figures were measured for this entry, and played no part in the choice.

**The problem.** A certificate shows that 70% of 200 signers' weight voted. One is kept with every head for ever, one goes into every
receipt, and one goes into every anchor, where each byte costs a fee on the base chain.

| Option | Verdict |
|---|---|
| A list of ed25519 signatures | The simplest, and quick to sign. But it grows with the set: 9 kB here. |
| A threshold signature | The smallest. But every change of signers needs a joint key ceremony, weights become counts of shares, and it does not say who signed, so two of them convict nobody. |
| A Schnorr multi-signature | The signers must be known before they sign, and each signature takes a further round. One who drops out makes all start again. |
| **A sum of BLS votes, with a bitmap** | Anyone can add up whichever votes came first, in one round. It names its signers. |

`BenchmarkCertificate` in `ledger`, for 140 of 200 equal signers: three runs on one core of a shared, busy machine
([raw](../bench/results/certificates.txt)). Sizes are by calculation, and include the bitmap.

| | BLS | A list of ed25519 |
|---|---|---|
| A certificate | 73 bytes | 8,985 bytes |
| A year of them, at 2 s blocks | 1.2 GB | 142 GB |
| Casting a vote | 0.16 to 0.17 ms | 0.02 ms |
| Adding 140 up | 1.9 to 2.0 ms | |
| Checking a certificate | 1.2 to 1.4 ms | 6.6 to 8.1 ms |
| Checking one vote alone | 1.0 ms | 0.05 to 0.06 ms, a 140th of the row above |

The ed25519 figures are of Go's own library, one at a time. [Eight at a time](checking-signatures.md#eight-at-a-time), a list would be about as quick to check
as the sum, or quicker. So the case for BLS is size, and not speed.

Signatures are in the small group, 48 bytes, and keys in the large one, since signatures travel with every block and keys only
with a new set. Each key comes with a proof of possession, or one made from the others' could forge their sum.

**What it cost.**

- **A vote is too dear to check alone,** so votes are added up first and the sum is checked. One forgery spoils a sum, and finding it
  takes a search. With 29% of the weight forging, p99 among 200 was 47 s at first, and [2.84 s](gathering-votes.md#what-a-forger-costs) once that was bounded.
- **Junk is dear to refute.** A false anchor with a real signature of something else takes a whole check, which is why a base block
  [counts only a few](hostile-anchors.md#junk).
- **An old chain was slow to join,** first until certificates were [checked together](coming-back.md#an-old-chain-from-an-empty-disk), and then until most were
  [skipped](shortcut.md).
- **Every wallet needs pairings.** Nodes use blst, and so a C compiler; clients [can do without](receiving.md#checking-without-cgo). In TypeScript a
  block's pairing [sets the pace](receiving.md) of a receiver with few deposits in each.

Transfers, proposals and links stay with ed25519: nothing adds them up, and there are thousands of transfers a second to check.
