# Complaints that carry their evidence

**The problem.** Nobody can check a gateway's complaint. So credit, graces and passing over exist to bound what a liar can do with one, and an honest gateway can go unheeded.

**The design.** A gateway that has not seen an owed transfer in the stream after 400 ms sends it to every signer, which passes it on to the producers. A signer says ready if a signed block leaves it out, and was proposed 300 ms or more after the signer had it. Nobody's word is taken.

**We kept [complaints](the-producers-part-of-a-wait.md).** The prototype is [complaints-with-evidence.patch](complaints-with-evidence.patch). It has whole nodes and the simulator's model of them. It has no tests, sends whole copies in place of stripes, and had one draft, where the kept rules had several.

## Searches

Each had the same seed, saved attacks and 640 plays, at the quick pace. The figure is the longest wait.

| The attacker has 30%, a gateway, and | Complaints | Evidence |
|---|---|---|
| One producer that is not standing | 2.77 s | 3.77 s |
| One standing producer | 3.24 s | 3.55 s |
| Three standing producers, and every election | 8.85 s | No end (10 s) |

## Why it does not win

These are reasoned, and were not measured one by one.

- **The worst attacks leave nothing out.** They include a transfer and stall its block, which evidence cannot show. So a signer still needs a timeout for each block, and a successor as long as before. The attacker can use the two limits one after the other, where a complaint bounds their sum.
- **It is slower to see an omission:** 400 ms, a trip, and 300 ms, against 550 ms.
- **A sample is no evidence.** A producer would include the samples and nothing else. So every late transfer must reach every signer, and each must pass it on, in case the gateway lies. A gateway that is owed 6,000 a second would send 30 MB/s to 30 signers, or 200 MB/s to 200, and each producer would get as much. Stripes would cut the first, and not the second.
- **It costs most in an overload,** when every gateway is late at once.
- **Every signer needs a pool,** to know what is executable, with all its rules about rivals, funds and deadlines.
- **It covers only what is owed.** Today a gateway also complains of spare transfers unless blocks are full, so a producer could censor those for longer.

## What it does better

A lying gateway can end no turn at all, and an honest one is never unheeded. Today a liar costs a lap of hand-offs in each `Timing.Memory`. With a window it would make `credit.go` needless, which is 170 lines, and it adds 220.

## The most that it could gain

One draft may have been a poor one. So we later searched with a gateway that cannot lie at all, which is what perfect evidence would give, at no cost in time or bytes. With 1,000 plays each, the longest waits were 3.3 to 3.4 s, 3.3 s and 8.2 s. The same rules with a lying gateway had 2.8 to 4.1, 3.3 and 7.9 s, so the two differ by no more than searches do.
The attacker gets its first turn by an election, and [each turn lasts as long as an honest one may need](shorter-and-rarer-hand-offs.md#the-searches-and-what-is-in-their-way). Evidence would only make such attacks rarer. The patch was never run under load, and no longer applies.
