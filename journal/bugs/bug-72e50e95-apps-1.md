# Open: a hole with no heads ends `final` for a wallet whose kept block is in it

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Blocks 1 to 615 were given up, with their heads. A wallet that had proven block 6 final could prove no later payment final.
- **Cause:** [The check for rivals](bug-72e50e95-rival.md) needs a path from the kept block, and the hashes on that path are lost for good.
- **Fix:** None. Nothing that is left links the two blocks. Liars with a rival chain can claim the same hole, and sign for it, so a wallet that took their word would have no check at all. Only its user can decide to begin again, by deleting the kept block, and the guides now say how. Keeping block hashes apart from heads was weighed, but a loss of every disk and bucket would take those too.
- **Test:** `make open-bugs BUG=apps-1`. Those of `client/rival_test.go` demand the refusal.
- **Cost:** After such a loss, each of those wallets needs that step once.
