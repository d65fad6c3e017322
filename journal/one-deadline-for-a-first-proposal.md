# One deadline for a turn's first proposal

**The problem.** A new producer waits for signers' locks, and signers wait for its first proposal. The two sides worked their deadlines out apart. S is the slack, and k is how far failed rungs have stretched it at one node, from 1 to 8.

| With a window, the producer waited for | It proposed after | Signers gave up after |
|---|---|---|
| A reported lock that signers did not know | 0.675 kS | 0.25 S + 0.25 kS |
| A reported lock that they knew | 0.675 kS | 0.25 S + 0.625 kS |
| One connected signer's report | 0.3 kS | 0.25 S + 0.25 kS |

The first row always stalled, and the others above k = 5. With 2 s blocks the margin at k = 8 was 100 ms. Each node has its own k, so a producer at 8 beside restarted signers at 1 was late at any interval.

| Option | Why not, or why |
|---|---|
| Stretch `Timing.Start` too | It leaves the first row, and a producer whose k is above the signers'. Signers of the release before would not follow it. |
| Signers allow for a lock once their slack has grown, and the producer's waits grow half as fast | A tester's patch did this, and passed the scripts. But the first row costs a whole lap, each silent producer's turn is then 0.375 kS longer, and a producer at k = 8 still needs 3 S from signers that give 0.9. |
| The producer never waits over 0.4 S | With `--quick` across the world that is one round trip, and a locked block takes three. It would propose without the lock, and resign. |
| The producer's waits never grow | On a network slower than the slack, liars could hide a lock from it in every turn. |
| **One function, `patience`, for both sides** | Chosen, with the three rules below. |

1. The producer's waits end at four fifths of the patience, at the latest.
2. It counts on k = 1. Only when signers refuse its proposal for a lock that it missed does it double that, up to its own k. A turn that fails for another reason sets it back to 1. With 2 s blocks the wait for reports already doubled in that way, and that special case is gone.
3. While it fetches a locked block it sends that block's certificate to the signers, who then allow for the fetch. Signers of the release before do so too, since they know the certificate.

**Wrong guesses.** We first thought that knowing the certificate was enough. But a signer that knows the block to be invalid or on a dead branch does not count it, and a hostile producer can arrange that. So signers now take the acting producer's message as its word. It gains a liar nothing: by proposing it gets 1.25 S, which is more than the 0.875 S here.
We then set the producer back to k = 1 only if it had not proposed at all. The test showed one that proposed just too late in every turn.

**Cost.** None in the calm, and none at a hand-off with k = 1, but for one certificate to each signer at each heartbeat while a locked block is fetched. On a network far slower than its slack, a producer may need up to three turns of its own to learn how long to wait for locks.

**The simulator's limit.** Two seeds failed only because it wanted three windows of blocks within 60 s, whatever the slack. With a slack of 10 s each liar's turn rightly takes 5 s, and their traces show a block at once in every honest turn. The limit is now the longer of 60 s and the bound on the first block, which is unchanged. A tester wrote that change, and the fixer checked it against both traces.

**What was run with the new rules.** 52,000 fresh seeds passed, on two builds with the same rules. Half had a window of heights, and the rest were from the plain, paced and mishap ranges. They began at 910,000,000 and 920,000,000 within each range. Every drill in simulated time met its targets, which include the calm wait. The new test fails in all 24 of its cases on e266838b.
