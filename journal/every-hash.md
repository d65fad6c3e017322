# Every node keeps every block's hash

A proof that one block descends from another was made from heads, which most nodes skip or drop. Where nobody had them, nodes were stranded, wallets could prove nothing final, and segments beside a hole could not be checked.

| Option | Cost | Verdict |
|---|---|---|
| Every node keeps every head | 8 GB a year with 2 s blocks and 200 signers | Too much, and a new node would fetch it all |
| Take peaks from the anchors' links, as before | None | It covers only anchored blocks |
| Every node keeps the hashes | 0.5 GB a year with 2 s blocks, and 10 GB with 100 ms | Chosen |

Hashes below the first head lie in tiles, in a new folder that earlier releases ignore. A node saves a tile before it drops its heads, and fetches the tiles that it skipped in the background, each with a path to a `history` root. An earlier release refuses that call, and keeps the link.

`blank.go`, `peaks.go` and `strays.go` remain for networks that have lost hashes already, since those cannot come back. The two tests of a blank's edges that were expected to fail now give the node its hashes, and pass. With no hashes those edges are as they were.
