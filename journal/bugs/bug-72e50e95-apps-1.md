# A hole with no heads ended `final` for a wallet whose kept block was in it

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Blocks 1 to 615 were given up, with their heads. A wallet that had proven block 6 final could prove no later payment final.
- **Cause:** [The check for rivals](bug-72e50e95-rival.md) needs a path from the kept block, and the hashes on that path are lost for good.
- **Fix:** Now [every node keeps every hash](../every-hash.md). If every disk and bucket loses those too, only the wallet's user can decide to begin again, since liars with a rival chain can claim the same hole.
- **Test:** `TestANodeFetchesTheHashesThatItSkippedAndTakesNoFalseOnes`. Those of `client/rival_test.go` demand the refusal.
