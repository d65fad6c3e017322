# A signer that is behind

**The problem.** With the heaviest 30% frozen, every other signer is needed. [At full size](where-the-time-goes.md) seven starved ones were 4 to 6 s behind at that moment, and the p99 was 28 s. A signer that was behind spent as much on a transfer as one that voted, since the rules and the replay both worked on the same blocks. It checked most signatures twice, and fetched what it had been sent.

**The limit** is about 5 µs for a transfer, from the calm profile: receive it, hash it, execute it, find the state root and write it.

## What it does now

1. **It hears at once that it is behind.** Under a window the producer sends every node each head and each certificate. The syncer keeps those, and begins a replay when it lacks three in a row. It asks nobody for heads, and adds newer ones to the replay that is running.
2. **One owner.** Once their certificates are checked, the replay has *charge* of those heights. Assemblies only gather chunks, and the loop keeps votes and certificates from the rules, to which that is a slow link. Later blocks wait too, since none can be locked on before these.
3. **Bodies come from the stream** if its chunks are here, or are in the relay's waiting room. Only the rest is fetched.
4. **Signers and producers skip the transfers' signatures.** See below.
5. **Up to eight blocks share two syncs,** and are executed from memory. Before, each was written, read back, hashed again and committed alone.
6. **The charge ends with the last block's execution,** before its sync. The rules then get what was kept for them, and three blocks' time before another replay may begin. Without that a slow disk would never leave the replay.
7. **A signer that keeps falling behind stays with the replay,** if it had to fetch nothing, for 1 s and then up to 8, and follows each certificate as it comes. It leaves once none has come for two intervals, since its vote may then be needed. That costs a needed signer up to 200 ms, once.
8. **Up to seven certificates share one Miller loop.** Among 200 signers each then takes 0.64 ms, where one alone took 1.66 on the same busy machine.

## Why no promise is weaker

A certificate has 70% of the weight, and under 40% lies, so honest signers signed the block. An honest signer signs only a block that it holds, with all its ancestors. It holds one only if it has checked every signature, or has checked a certificate of it. Take the first certificate that a block ever had: no honest signer of that can have relied on an earlier one, so they checked.

The block may stay on disk after a crash, and be voted on. It is certified, so that vote decides nothing. Retired keys gain nothing, since the tracker must admit a head before its body is sent for. Certificates, links, execution and both roots are checked as ever. A node already takes a whole snapshot on a certificate's word.

Beyond the assumptions, 70% of the keys could have such a signer take a forged transfer. Wallets hear only from gateways, so **gateways still check every signature,** and stop there.

**Every certificate is checked,** though the last one's hash proves the blocks below it. Each is saved and served, and a false one would have peers take this node for a liar.

## What it gained

`bench/behind --signers 16 --seconds 7 --net '--block-interval 100ms'`, at 30,000 a second on a quiet machine of 32 cores with no IFMA. Three alternating runs each, all audited. "After" has all but step 7. Calm took 14 µs for a transfer, and once 18.

| | Before | After |
|---|---|---|
| Paused for 5 s: seconds to the tip | 3.9, 2.8, 3.5 | **1.2, 1.5, 2.0** |
| µs for a transfer meanwhile | 14.2, 10.2, 13.3 | **4.1, 5.2, 5.9** |
| Starved to 0.4 of its calm time: blocks behind after 14 s | 110, 104, 86, and rising | **15, 6, 20** |
| µs for a transfer meanwhile | 36, 25, 16 | 6.9, 6.4, 7.5 |
| Then needed for 7 s: the worst second's p99, in s | 8.1, 7.9, 8.1 | 5.5, 5.4, 6.1 |

The steps were measured apart only on a shared machine, with four signers and 50 ms blocks, in single runs:

| | Rate | Catching up, µs | Starved, µs | Checks of each signature, starved | Blocks behind, starved |
|---|---|---|---|---|---|
| Before; a quarter of a core | 20,000 | 11.2 | 14.1 | 2.0 | 55 |
| Steps 1 to 6, with heads noted by the loop | 20,000 | 6.6 | 12.2 | 0.9 | 12 |
| The same, with 0.14 of a core | 30,000 | 4.8 | 8.2 | | 103, and rising |
| Heads noted by the link's reader, and no pledges during a replay | 30,000 | 5.9 | 5.3 | | 25 to 45 |

**Step 7 alone,** in three alternating runs of `bench/behind --share 0.65 --seconds 6` on the shared machine, which was very busy: the starved signer was a median of 25, 15 and 12 blocks behind without it, and **4, 8 and 8** with it. It made no clear difference to wallets once the signer was needed: 5.0, 4.4 and 4.7 s against 3.9, 4.8 and 5.4.

Earlier prototypes of single steps, at 20,000 a second, had a worst p99 of 2.8 to 3.6 s with one owner, 3.7 to 4.8 with no signatures, and 3.4 to 5.4 with one execution, against 2.9 to 8.5.

## Wrong guesses

- **That the loop would see the certificates pile up.** A starved loop reads the producer's messages late and in order, and in that delayed world every block is held well before its certificate comes. So it voted on the past until it was 100 blocks behind. The link's reader now notes heads, and may run a window ahead of the loop.
- **That only blocks which are not held should count as lacking.** It hid the same case.
- **That any second failure should make a signer stay.** After a thaw the rules fail for want of chunks, and staying made one simulated thaw take 4.6 s. A replay that has fetched anything never stays.
- **That hearing a certificate shows that blocks flow.** A reader of the code saw that a producer could repeat one, and so keep a needed signer from voting for 8 s. Only a checked certificate of a new block now prolongs a stay.

## What is in the way

- **A needed signer must check everything.** With 0.4 of the time for that, it sets the pace however near the tip it began.
- **The floor is 5 µs,** and no part is over a quarter of it: links and stripes, execution, the state root, writes, and hashes. With IFMA and hashing in 16 lanes calm takes 8.4 µs, so a signer needs about 0.6 of its calm time to follow, and 0.4 is too little.
- **Few peers serve slowly at first.** Replies begin at a quarter of what a peer's frames take, and reach twice that in about a second. With three peers, the 5 s took 3.1 to 4.4 s on the shared machine, with two thirds of the core idle. Pacing was left alone: it guards thin links, and with 15 peers it no longer misses the target.
- **Where only round trips count, it is no quicker.** In simulated time, with 2,000 a second and busy peers, a thaw after 6 s took 1.9 to 3.9 s in eight runs, with a median of 3.1. Before, it took 1.9 to 4.5, with a median of 2.5. We take it that the rules no longer fetch the next blocks while the replay runs.
