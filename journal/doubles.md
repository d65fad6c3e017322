# Checking signatures on doubles

**The problem.** Without IFMA, signatures were [two thirds of the processor time](roofline.md) of a network whose senders all differ. A profile put nearly all of that in the field's products and squares.
AVX2 multiplies only 32 bits by 32, so each product cut its limbs in two, made 100 multiplications, and joined them again.

| Option | Instructions for four products; four squares | |
|---|---|---|
| Integers, cut and joined each time (342442a4) | 266; 171 | |
| Integers that stay cut through a chain of squares | 266; 150 | Not built. |
| Twelve doubles of 21 bits | no fewer cycles, by calculation | Not built. |
| **Five doubles of 51 bits, with a fused multiply-add for each half of a product** | 144; 105 | Chosen (b42fbb82). |
| A cache of decoded keys | | Not built. It would flatter a benchmark with 2 million accounts, and do little for 200 million. |

**The risk** is a rounding that nobody meant. The margins are thin: on paper, the middle column overflowed 53 bits by one part in 2^40, and only for limbs that no random test would draw.
So [the generator](../ledger/wide/generate_doubles.go) keeps a bound on every number, for any input, and stops if a sum or product might not be exact.
A million products of edge cases agreed with `math/big`, and a million fuzzed signatures with the library. A processor with AVX2 and no FMA now uses the library.

## What it gains by itself

| µs for a signature, in a sum of 2,048 | Integers | Doubles |
|---|---|---|
| Every sender differs, on the busy machine with IFMA off, in turn | 7.1, 6.8 | 4.7, 5.4 |
| 32 senders, the same | 3.0, 2.6 | 2.5, 2.2 |
| Every sender differs, on the quiet machine, on different days | 7.4 | 6.4, 6.4 |
| 32 senders, the same | 3.3 | 2.6, 3.1 |

**We expected 39%, and the machine that needs it gained 13%.** By those figures it runs 1.7 of the new instructions in a cycle, where it ran 2.5 of the old.
Each product is now a chain of four dependent instructions, and there are about 100 loads to 144 of arithmetic. We did not find out which of those is the limit.
Working on five columns side by side would test the first. It needs more than 16 registers unless the columns go through memory, and was not tried.
