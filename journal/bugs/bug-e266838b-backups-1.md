# A restore skipped blocks that only the votes had, and then deleted them

**backups-1. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** The buckets came back from an outage of 70 s, and every node then lost `data`. Of the payments of the outage, 70 to 92% were at no gateway afterwards.

**Cause.** Every node installed a snapshot above those blocks. A signer served its copies only while they were ahead of its chain, and only `data` counted when it decided what to keep for a keeper's hole.

**Fix.** A node serves heads and transfers from its backup at any height, and asks it for old blocks. A signer asks the keepers from the oldest block in `data` or `votes`, and a hole holds it at a block that either has. A bucket's top counts its snapshots. [The last copy](../the-last-copy-of-a-block.md) says why snapshots are still written early.

**Tests.** `TestBlocksThatOnlyTheVotesHaveAreServedAndKeptUntilTheKeepersHaveThem`, `TestBlocksThatOnlyTheVotesHaveReachTheBucketThoughARestoreSkipsThem`.
