# A second, worldwide

**The problem.** With 250 ms blocks and 200 signers in five regions, the target is a p99 of 1 s at 5,000 a second. [It stood](quick-blocks.md#proposing-ahead) at about 1 s in simulated time, and 1.11 s with 50 real signers.
**It is still missed.** This page says what is in the way.

## The floor

This is arithmetic on the lab's round trips and weights. A wallet in any region uses a gateway in any region. A stripe takes two trips, and each vote reaches a region when 70% of the weight has.
Signers vote at one height at a time, so blocks come every 255 ms. There is no election. Each range is over the producer's five regions.

| | p99, ms |
|---|---|
| Distance alone | **906 to 967** |
| With 3 ms of work at each of seven steps: the check, three votes, and three at the gateway and the producer | 938 to 1,000 |
| With 6 ms | 970 to 1,031 |
| With 10 ms | 1,013 to 1,074 |

So 3 ms for each step and no election would only just do. On real processes a vote takes about 6 ms beyond its trip, for a pairing, a sync and the wake-ups. The check took 18 ms.

## Checking as the chunks come

A signer checked signatures 2,048 at a time until the block's height came. A quick block has fewer, so none was checked until then, though most had long arrived. Now each chunk of a quick block is checked at once.
These are 50 signers on 32 cores with no IFMA, old and new in turn, for 20 s. Nothing else differs, and every audit was clean. The host was busy in the first pair.

| | Before | Now |
|---|---|---|
| From a block's height coming to its being checked, ms | 32.1, 18.9, 17.2 | 10.4, 9.5, 8.9 |
| p50, ms | 871, 808, 799 | 795, 777, 770 |
| p99, ms | 1,195, 1,113, 1,085 | 1,196, 1,076, 1,094 |
| A signer's µs for a transfer | 44.5, 40.4, 37.7 | 40.5, 38.7, 38.1 |

The median gains 30 ms. **The p99's gain is within the noise,** which we had not expected. The election weighs heavily in the tail: each run had a gap of over 520 ms.
With 100 ms blocks and 16 signers in one region, at 30,000 a second, the p99 is now 177, 166 and 174 ms. The earlier 187 to 209 ms were not measured in turn with those.

200 signers in simulated time had 961, 1,009 and 1,021 ms, with three seeds. The 5 s with the election had 1,074 to 1,134 ms, and the other spans 901 to 1,023 ms.
Those runs neither checked nor added up signatures, to finish in 17 minutes, so they have no valid audit.

## What would close the gap

| Option | Gain in the p99 | Why not |
|---|---|---|
| **The wallet lists a near gateway first** | 170 to 200 ms: the three runs above come to 791, 821 and 823 ms with each wallet's trip subtracted. Ten real signers at 3,000 a second came to 798 from 986, in one run. | It needs no change, and is the advice. The benchmark keeps its far gateways, since that is what the target was measured with. |
| Two votes | About 150 ms, by the arithmetic | Two proofs would convict nobody, and the guard could no longer [prevent a fork](three-steps.md) by itself. |
| Votes at several heights at once | 45 to 60 ms, by the arithmetic with 10 ms of work | It does not close the gap, and every rule about locks and coming back assumes one height. |
| A winner proposes without waiting for signers' reports | 50 signers in simulated time, at 1,000 a second: 995, 983 and 1,015 ms became 963, 995 and 947. The longest wait fell from 1,207-1,279 to 1,063-1,127 ms. | About 30 ms does not close the gap on real processes. By reasoning, the last producer could then have a block locked behind the winner's back, and so end its tenure, with no signer's help. |
| The producer sends each signer the whole block | 13 to 70 ms, by the arithmetic | 200 copies are 1.3 Gbit/s. |
| Another wait than a sixth of an interval before proposing ahead | Under 10 ms on average, by the arithmetic | From a twelfth to a fifth, some regions gain what others lose. |

The trial of the winner's wait was one line: `gatheredAt` returned the zero time whenever the turn was planned.

## What a quick block still costs

| | Today |
|---|---|
| A signer's µs for a transfer at 30,000 a second and 100 ms | 17.5 to 18.2, in the runs above. An earlier run with 2 s blocks took 14.8. |
| At 5,000 a second: 16 signers on four busy cores with IFMA, in turn, 8 s each, unaudited | 24.9, 32.2 and 31.9 at 100 ms; 10.5, 8.6 and 11.1 at 2 s. **That is still three times,** or a tenth of a core. |
| The same at 100 ms, with one teller in place of 16 | 21.2, 27.3 and 25.7 |
| A gateway's syncs in a row | Two. Only one follows the certificate, and that one keeps a confirmation through a power loss. |
| Heads | [Dropped](old-heads.md), but for the heaviest signers'. |

In a profile of seven signers, a third of the time was BLS, a sixth links, a tenth the transfers' signatures and a tenth syncs.
Fewer tellers save a sixth, but across regions a region without a teller pays a second trip for each vote. Choosing their number by the measured distance would keep both. It was not built, since it is one more mechanism for 0.03 of a core.
