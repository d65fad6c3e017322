# Room for parallel work

Of 227 commits before 792f9efc, 103 edited the known issues, 92 the journal's index and 87 the changelog. Eleven packages chose their own frame bytes, and about 45 lines compared rule versions by number. Several large changes were to be made at once.

| Now | It replaced |
|---|---|
| `ledger/features.go` names each feature, and holds every setting's tag. A feature's value is its first version, so asking costs one comparison. | The comparisons, `NoticeRuleVersion`, and tags that were places in a list |
| `internal/frames` has every first byte, with a test that each has one owner. | Numbers in eleven packages |
| One file for each known issue and change, and `make pages` | Lists that were edited by hand. The generated pages are still committed, so that they can be read on the web; on a conflict, run it again. |
| A line of `docs/testdata/promises.sum` for each released promise | One hash of them all, which every new row changed |
| `internal/cli` | 8,855 lines in `package main` |

## Tests play the newest rules

With the fixtures moved from version 1 to 4, about 250 tests failed, nearly all for two reasons: a switch with no notice, and a lone keeper.

A notice block in each story would have moved every height that the tests name. So a story's genesis, and each of its switches, is the notice of the next generation of signers. That failed for whole nodes at first, because a cold start waits for a member that is announced.

Tests whose scene needs an earlier version name it, and assert what they did before. Those are the node's tests of full disks with one gateway, some tests of switches that add a member unannounced, and the shared vectors.

The move brought one failure by chance, which only the race detector's order showed: under the ring a network's first turn may be a hand-off, and a test took it for a winner's.
