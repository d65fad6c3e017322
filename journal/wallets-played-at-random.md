# Wallets, played at random

The ledger never paid a ref twice, but the code that chooses refs and reports their ends had nearly 40 ways to lose money. Each fix has its own test. None of those tried a sequence that nobody had thought of, so [test/seeded](../test/seeded/seeded_test.go) does.

## What it plays

Six firms each have three machines, and pay in dollars, in pesos, or with two keys. A firm takes 42 random steps, with a refounding after the thirtieth: it orders, repeats, adds to or cancels an errand, or restores a machine, or loses its books. Half of the attempts go through a gateway that is cut off, stale or lying, and three in ten are to be killed or interrupted. Gateways keep every transfer that they see, and post them again later. The first network's window is 12 blocks, so the ledger soon forgets a ref.

## The oracle

| Choice | Why |
|---|---|
| Every intended payment has an amount of its own. | The oracle then counts payments in the blocks, and needs no ref. An oracle that went by refs would miss one row under two refs, which was the commonest bug. |
| An answer is a claim, and is judged at the end. | No verdict then rests on timing. A refusal or `pending` claims nothing. |
| One real gateway, with a proxy for each command. | The test has seen every block that a wallet has, and knows which machine posted what. |
| Over half of the errands' weight must be paid. | A wallet that refuses everything would otherwise pass. Runs have paid 67 to 95%. |

After `cancel --ref`, it excuses the rows of any earlier run on another machine, or before a restore, unless that run exited with 1. The first draft excused only rows that a gateway had seen. That never failed, but by the code a signed refund is sent by its next run, so it would have failed some day.

## What it found

On e266838b, with that release's library, nodes and commands, all six seeds of a first draft failed, and so do both of CI's:

| Wrong | Six seeds of the draft | CI's two |
|---|---|---|
| A payment was made more often than it was intended | 215 | 10 |
| A row or payment was called rejected by `send` or `SendAll`, and paid | 77 | 0 |
| A refund exited with 3, and was paid | 0 | 2 |
| `cancel` exited with 0, or said that it was too late, and more was paid | 22 | 10 |

Those are counts of broken claims, and were not traced to single bugs.

On the code with all those bugs' fixes, about 75 seeds paid nothing twice. They found [a whole file that was called damaged](bugs/bug-e266838b-seeded-1.md), and [a cancelled refund that a library paid](bugs/bug-e266838b-seeded-2.md).

The stale gateway won no race in 44 seeds, though a client takes proofs that are 30 s old. It was letting the settings through, and their fresh proof gave its old ones away. With that mended in a direct test, [it had a cancelled payout paid](bugs/bug-e266838b-seeded-3.md). A trick that never wins needs that question asked of it.

## Cost, and what it leaves out

A seed took 40 to 55 s with two at once on six shared cores, and mostly waits for blocks. With twelve at once it took 140 to 215 s.

It does not play TypeScript, replicas, links, bank files, payouts with no name, equal payments under different names, changes of fees or keys, a person's answers to `reconcile`, or a refounding that loses blocks. It does not count fees.
