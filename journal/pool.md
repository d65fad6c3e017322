# Getting a transfer to the producer, and into a block

This is the first design. [Owed and spare](owed-and-spare.md) has since replaced its rules for resending, its heir and its watchlist.

**The problem.** No transfer that a live gateway accepted may be dropped, through hand-offs, lost frames and
junk, and without gossip. One design was built; the alternatives below were set aside by reasoning.

**Only the gateway remembers.** The producer acknowledges each batch, which is flow control and not a promise.
Everything goes again on a new turn or link, a batch goes again when its ack is missing, and a sender's queue
goes again when its next transfer could have executed in 2 blocks and 2 s and did not. That last rule covers
evictions without a message for them; taken out, the test with lossy links and a tiny pool fails. Resending on
a plain timer would have resent junk for ever. In the test of calm running each transfer is sent exactly once
to the producer. A second copy goes to its heir; [hand-off.md](hand-off.md) says why.

**Junk is what is stranded.** A sender's *run* is what could execute on the tip, in order, unaided; the rest is
stranded. Stranded transfers are free to make, so they get half the room and only they are evicted, oldest first.
Evicting the deepest queue instead would hit a bulk sender whose nonces are spread over gateways, which looks
just like junk at each of them. It differs only in not staying stranded.

**Taking marks nothing.** The draft's nonces say what has been taken, so abandoning a draft undoes nothing, and
rivals for a nonce need no rule: the first that executes wins.

**Signatures.** A gateway checks at most 256 of one caller's at a time, in turn with other callers. When a joint
batch fails, each caller's part is checked as a batch again, so only parts with a forgery fall back to single
checks. The producer never mixes peers in a batch, and shuns one that forwards a forgery.

Measured with the package's benchmarks on a 2.3 GHz Xeon with a load average near 50 on 32 cores, so roughly:

| What | For a transfer |
|---|---|
| `Submit` on one core: calls of 8,192, of 64, of 1 | 18, 25, 43 µs |
| Calls of 64, one call in four with a forgery | 31 µs |
| Calls of 8,192, half forged | 51 µs |
| The producer's pool, from batch to signed block, with execution and without the signature | 3.4 to 5.1 µs, 1 or 2 allocations |
| Queueing and encoding a backlog of 100,000 after a hand-off | 0.28 µs (28 ms in all) |
| Memory while pending, each from a different sender | 657 bytes |

**A wrong guess.** Single submissions were expected to form batches by themselves on a saturated core. On one
core they cost 43 µs, about a single check. That is a fifth of a core at 5,000 a second, so no delay was added to
fill batches. The pool's own time is spread over cache misses in map lookups, with no one place to fix.

## Censoring

"Stays out of 3 blocks, full or not" blames an honest producer unless three things hold.

1. What a signer urges passes by every queue and bound that a stranger can fill. Sent through the ordinary
   intake, the tests blamed an honest producer with a full pool, and one whose places for that nonce the
   sender had filled with unfunded rivals.
2. Blocks count only from 1 s after the urging, and for 3 s at least. Without that, at 100 ms blocks, one lost
   frame or a slow link was blamed.
3. All signers together can urge no more than an eighth of a block. So the producer must be willing to put
   that much in one.

Each peer has one watch that nothing displaces. A few shared slots would let strangers fill them with decoys that
the censor includes just in time. In simulated time, with 240 ms round trips, a censor is blamed 10 s after the
transfer was accepted with 2 s blocks, and 5.2 s with 100 ms blocks.

**What remains.** With more than 57 signers and 32 MiB blocks there are fewer slots than a signer can have strangers
(92 against 256 at 200 signers), so a gateway may wait a few rounds for one. And a censor that pays for many decoys
at the victim's own gateway, and delays those too, puts off the moment when the victim is the longest waiting.
