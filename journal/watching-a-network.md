# Watching a network

**The problem.** With 250 ms blocks, 28 of 38 clicks in the explorer opened the wrong block. An outage left no trace, one dead producer could be called a suspect, and nobody could tell that `notify` had stalled.

- **Rows hold, and their cells go on changing.** Freezing the whole table would leave "just now" and "confirmed" on screen for as long as the pointer rests. A finger gives no warning, so on a touch screen quick lists move only on request.
- **Silent turns within 30 s are one failure,** since a dead producer wins the elections that it has bid for. One that stays dead is a suspect after a minute. A founder's resignation before block 1 is not recorded.
- **A gateway keeps its outages and its own pauses** for an hour, in memory. A paused gateway cannot learn who failed, since signers report a hand-off once. The page then says so, names who made the block before, and takes the time from the chain.
- **The story's facts are kept by tenure,** since the 240 blocks that the page holds are 12 s of quick blocks. This replaced the look-ups in those blocks.
- **`notify` is unready only for its own faults:** old blocks, or an endpoint at `--url` that takes nothing. A partner's dead url would otherwise page the firm.

## Left

The dashboard has never been opened in Grafana, of which we had no build. Tests check that Prometheus parses each query, and that nodes serve each series.
