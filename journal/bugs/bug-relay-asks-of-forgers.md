# Forgers could take a signer past its budget of bytes

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** `TestEveryoneGetsEveryChunkInOrderWithinTheBudgetOfBytes` had been given fixed lots, so we played its scene on others. With 200 signers, 30% of them dead or forging,
one run in 1,745 sent a signer over three times a short stream, which is the budget. Ten sent one 2.7 times or more.

**Cause.** A node does not listen to a forger for 10 s, but it went on asking that forger for chunks. Each answer cost a chunk's bytes, and the search a step.

**Fix.** A search draws its lots among those that it would listen to. Of 5,914 runs, none was then over the budget, and three came to 2.7 times or more.

**Test.** `TestAForgerIsNotAskedWhileItsAnswersGoUnheard`.

**Cost.** None.

**What stayed open,** until [stripes](../stripes.md) replaced the searches. The excess is rarer, and still possible. Every forger is listened to once, and a search does not wait for a far answer before it asks again. With the worst of those runs' relays, 2 of 1,095 draws of
repairs sent a signer 3.05 times the stream. `TestTheBudgetOfBytesHoldsHoweverTheLotsFall` replays them, and is expected to fail.
It failed in all of 600 runs, 200 of them under the race detector. In the 200 whose output we read, the excess was the same to the byte.
No rule can bound what forgers send, since they need not wait to be asked. So the first test keeps its fixed lots: it shows the budget for those, and not for all.

**A second attempt, which was not kept.** A node asked the neighbour that had last given it a good chunk: first in each search, and again at once after a forged answer. It also caught forgers whose copy came second.
In 400 runs of each, the busiest signer received up to 27 chunks without these rules and up to 25 with them, where 30 is the budget. But the odds still fell only about threefold with each chunk.
What is left comes when a whole region lacks a chunk: the search then has several far asks under way, and all are answered. Waiting for each answer would let mute signers make blocks late, which is worse than some spare bytes.
And no rule for asking is enough for all lots: a node whose two relays forge every chunk needs a third copy of each, and with their framing those are over the budget.
