# A producer that had dropped queued transfers was never sent them again

**How it showed.** In the drill `overload`, where the producer includes only what it owes, the sender with spread nonces was paid 12 or 14 s after the flood in most runs. In others it took 22 s, or 34 to 36 s against a target of 30.

**Cause.** The liar acknowledges batches and throws them away. It is replaced and stops lying, and may then win the next election, by the chance of the base chain's hashes. Gateways sent it again what was owed or spare, but never what was queued behind a nonce. So it heard of each run of 15 nonces only when the block before had made that run executable. The sender got one run in each block, and sent six, until another election.

A trace of a bad run showed 18 such blocks in a row, most with room. What was missing was what had been sent during the lie. The trace did not name the winner, so that part is inferred. An honest producer that has evicted queued transfers is in the same state.

**Wrong guesses.** The short queue, the load's retries and the new hand-offs were suspected, since 24 runs before them had not missed. The code at fault is older than all three. Why those runs did not miss was not traced.

| Option | Verdict |
|---|---|
| Send queued transfers again at every look, as owed ones are | They wait by their nature, so a stranger's parked ones would cross the link every other block. |
| Do so only while blocks are not full | The same cost in calm. And blocks counted as full for the first 10 of those 18. |
| Do so once in a turn, after its first block | Chosen. They go last on the link, and a producer checks no signature of one that it holds. |

**Gain.** In simulated time, with seed 1, 5 of 12 runs took 22 s or more before, and 2 missed. After, the longest of 24 took 14.2 s.

**What is left.** What a producer drops later in its own turn still comes a run at a time, until the turn ends.

**Test.** `TestQueuedTransfersThatAProducerDroppedAreSentAgainOnceInItsTurn`.
