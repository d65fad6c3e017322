# One stripe for a quick block

**The problem.** Among 200 signers, a stripe costs each of them about 200 frames in and 220 out, whatever its size, and those frames are a third of a signer's work.
A quick block was cut once it had 400 KB, which is 2,100 transfers. So the surge to 60,000 a second doubled the frames, as did any block that came 20 ms late at 30,000, just when signers were short of time.
Blocks of 100 ms at 30,000 a second spared no stripe at all.

**The change.** A quick block is now cut only near the largest chunk that its signers' code allows: 1.8 MB among 200, and 352 KiB as before among 39 or fewer. Every release accepts such chunks.

| Stripes a second among 200, by arithmetic | Before | Now |
|---|---|---|
| 30,000 a second, 50 ms | 20 | 20 |
| 30,000 a second, 100 ms | 20 | 10 |
| 60,000 a second, 73 ms, as the surge had | 27 to 41 | 14 |

**The cost.** The first part of such a block no longer sets out before the seal. For the heaviest signer, which sends five copies, that is 16 ms for 400 KB at 1 Gbit/s. Signers had the body about 40 ms before they could use it.
A producer whose window is full still sends what it has at once, so reports are never held up.

**Not built: hushing wide stripes.** It would spare a third of the frames, but we promise that mute liars never cost a wide stripe a round trip.
