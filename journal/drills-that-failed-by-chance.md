# Drills that failed by chance

Each of these failed once, on 32 cores at a load average of 100 to 200.

| Test | What it said | Cause | Change |
|---|---|---|---|
| `bitcoin`, `any-size` | No orphaned tenure was adopted. | From reading: only hand-offs had led, and they name no base block. | A reorg waits until the tip's winner has made a block. |
| `power-loss` | The power never failed in the middle of signing. | From reading: the kill was timed by the clock. | If the three timed rounds miss, the next ones cut the power once a signer's metrics show a lock. With only such rounds, three of three hit. |
| `retired-keys` | The forged switch fooled nobody. | The forged blocks were dated from the true switch, 31 s earlier, so the client refused their balance as old. | The forger dates its blocks now, as a thief would. |
| `owed`, `hostile-anchors` | A gateway raised `archive_failing`. | In two separate networks, a write to the folder bucket passed its 10 s within half a second, and both alarms ended 5 s later. So the shared disk stalled, and the alarm was true. | None. |
| `abuse` | A newcomer was not served through the proxy, and a gateway raised `archive_failing`. | Not traced. | None. |
| `TestAProducersJunkDoesNotOutlastItsTurn` | Two hand-offs after the liar had gone. | [The lab's sockets held the junk](bug-72e50e95-chunks.md). | They hold about as little as a node asks of Linux. |
