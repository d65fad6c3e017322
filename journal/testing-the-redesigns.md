# Testing the redesigns

Each redesign was read for its weakest points, independently of its writing, and those were then tried. Every wait below is in simulated time. Runs on real processes shared three busy cores, so they show only that answers were right.

## Stripes

**Found: a producer's junk outlasted its turn.** An owner passes on up to three full blocks of well-coded junk, and that allowance comes back at each height. Its frames then stayed in the queues of its links.
`bad_stripes tactic=swamp` plays this, and `TestAProducersJunkDoesNotOutlastItsTurn` keeps it fixed. The first try showed nothing: on a link as slow as the signers', the liar lost its turn at once.

[The fix](stripes.md#what-attacks-showed) withdraws those frames. It was tried again with 30 signers on 100 Mbit/s, and 1,500 transfers a second. A producer on 1 Gbit/s sent junk for 8 s and was killed, and then the lightest 30% fell mute. Each row is one run:

| Frames are withdrawn | A connection's own buffer | Worst p99 of 4 s, after the liar's death | Later hand-offs |
|---|---|---|---|
| No | 512 KiB | 20.1 s | 6 |
| Yes | 512 KiB | 2.6 s, as with no junk | 0 |
| Yes | 4.25 MiB, as the lab has | 6.9 s, and calm after 12 s | 3 |

So the fix needs the kernel to hold little. On Linux `TCP_NOTSENT_LOWAT` should see to that, but no real link has been tried. While the liar lives, it can keep its turn with a p99 of about 3.5 s.

**Also found, and fixed:** a parcel over its sender's budget could be checked again without end, and a feeder that sent a chunk every 390 ms was never left.

**Nothing found:**

- 400 sets of up to 1,000 signers, with seven shapes of weights, four sizes of chunk and three orders of parcels. Every chunk was rebuilt. The roots were the same with the library's GFNI, without it, and with no assembly.
- Each of three lies of a producer beside each of three lies of 30% of the signers, and kills in mid-block, under three concentrated sets of weights and with an unlisted gateway. The p99 was at most 3.3 s at 600 a second. Beside greedy signers at 6,000 a second it was 4.1 s.
- On real processes at 9,000 a second: a signer of 30% replaced while the producer equivocated and another 30% relayed only to some; three power cuts of every node; two of the producer; and a wipe. All 1,934,408 transfers were confirmed, and the audit was clean.

## The pool, the outbox and the locked copy

Nothing was found.

- `TestNothingIsLostOrLeftWaitingWhenWalletsAndBlocksRace` ran 700 times. In 200 of those the lock was let go at every third step, and 100 of these had the race detector. The pool's model test ran 10,000 longer cases.
- With the look-ups on every core forced on for lists of any length, a simulated network under lies and kills passed the audit's replay.
- `TestALargeBlockIsSafeFromAPowerCutBeforeAnyVoteForIt` looks at what the disk has saved as each vote leaves. It fails if the copy's sync is taken out.

## The AVX2 check

Nothing was found. A million fuzzed signatures got the library's verdict with AVX2, and two million with IFMA. They included encodings that are not canonical, and points of small order.

The tests of limits had only the edges of whole limbs, and AVX2 cuts each at bit 26. So 4 million pairs at the edges of those halves were multiplied and compared with `math/big`. A verdict also hides any error of small order, so every pair of edge points was added and doubled beside a second library.

## Snapshots

Nothing was found. `TestNoMixOfSnapshotsInstallsAndPowerCutsLosesABlock` played 150 seeds. On real processes a signer was wiped, damaged, killed or given failing syncs 16 times, beside a peer that garbled replies. It came back each time, and seven snapshots were installed.

These states had only two or three pieces. The disk in memory also turns a hard link into two files at a power cut, so only the real run shared keys across one.

## Proofs as bytes

Nothing was found. Replies' buffers are now reused, so the risk was that one wallet would get another's proof. 21,000 reads over TLS were each checked against their own account: pipelined to a slow reader, through HTTP/2 windows of 50 to 550 bytes, with header tables down to 0, and with malformed `Accept` headers.
The TypeScript client was not tried.

## A new wallet in an outage

**Found, and fixed: overlapping calls let a restored store pay a ref twice.** No liar was needed. Go showed both ways, and TypeScript was tried with the first.

- One order took the old proof's nonce, and waited. A second order then got a new proof, in which that nonce was used. The check left the nonce to the call that waited for it, and so the second order was signed.
- One call checked the store against an old proof. Another got a new proof before the first had signed, and that proof then counted as checked.

Now every nonce below that of the first recent proof must be proven the store's own, before any later one is signed.

**Found, and open: the known issue of pending transfers was stated too narrowly.** A single order can be paid twice too, if it takes a free nonce behind which its own lost transfer waits. The advice was to make any one payment first, and is now to make a new one.

## Group commits

Nothing was found. `TestNoFaultInAGroupCommitBreaksAPromise` played 33 seeds, with syncs of 150 to 1,650 ms and a producer that equivocated. Each seed cut the power three times, failed syncs, and damaged a gateway's files. Six more seeds also had reorgs of the base chain. Every audit was clean.
The faults fell at random moments, and were not aimed between the three writes. Two certified blocks at one height were not tried.

## Borrowed history

Nothing was found. `TestAKeeperThatLiesAtRandomHidesNoTransfer` asks for 2,000 random ranges and 2,000 ids, beside a slow honest keeper. The liar invents holes, places and bounds. Every id was found, and every history was whole or ended in an error that names no hole.
By reading, `nonce_used` and `expired` never rest on a keeper's word: a borrowed search gives a checked transfer or an error.

## The beat

It has since been [taken out](serving.md#the-beat-lost).

**Found: a lost wake could leave every connection waiting for the next packet.** After a needless wake the bell stayed armed. If it then rang just before the next wait, Go's poller forgot that, and arming it again woke nobody.
Four connections that spoke in step showed nothing in 378,679 rounds on three cores. With eight threads they hung in two runs of three. With a look at the bell after each arming, five runs and a million rounds passed.

No bytes crossed between 48,000 short connections that were closed at random moments, and no reader outlived its connection.
