# Drills that failed by chance

Each of these failed now and then, on 32 busy cores.

| Test | What it said | Cause | Change |
|---|---|---|---|
| `bitcoin`, `any-size` | No orphaned tenure was adopted. | From reading: only hand-offs had led, and they name no base block. | A reorg waits until the tip's winner has made a block. |
| `power-loss` | The power never failed in the middle of signing. | From reading: the kill was timed by the clock. | If the three timed rounds miss, the next ones cut the power once a signer's metrics show a lock. With only such rounds, three of three hit. |
| `retired-keys` | The forged switch fooled nobody. | The forged blocks were dated from the true switch, 31 s earlier, so the client refused their balance as old. | The forger dates its blocks now, as a thief would. |
| `owed`, `hostile-anchors` | A gateway raised `archive_failing`. | In two separate networks, a write to the folder bucket passed its 10 s within half a second, and both alarms ended 5 s later. So the shared disk stalled, and the alarm was true. | None. |
| `abuse` | A newcomer was not served through the proxy, and a gateway raised `archive_failing`. | Not traced. | None. |
| `TestAProducersJunkDoesNotOutlastItsTurn` | Two hand-offs after the liar had gone. | [The lab's sockets held the junk](bugs/bug-72e50e95-chunks.md). | They hold about as little as a node asks of Linux. |
| `TestABundleNamesNoHoleThatOnlyAProofMeets` | A bundle was served that should have been refused. | From reading: the archive's tasks ran while the test deleted a segment, and could keep or save its heads. The proof was then right. | The tasks stop meanwhile, and the test checks that the heads are lost. |
| `TestASignerSaysHowManyDaysItsDiskHasLeftWhenAnchorsStall` | The first outlook was not empty. | It was empty only if the payment went into block 1, since a rate takes two blocks. | The test waits for a rate, and demands the right cause. |
| `TestAnAuditFindsTheSameWithItsPastOnDisk` | 31 wrong balances, and not 32. | The audit drew its sample with replacement, and could miss an account. | It draws each account at most once. |
| `lost-segment`, `abuse` | `archive_failing`, at a load average over 400. | Two networks raised it within a second of each other, twice, though no probed sync took over 1.7 s. Not traced. | None. |
| `overload` | Wallets were refused 307 times, at the same load. | Not traced. Sleeps ran 3.9 s late. | None. |
| `TestALinkTooSlowForAnyOneSnapshotGetsThereWhateverLiarsDo` | The link was not slow. | It began with 4 MiB of credit, so a snapshot needed 214 s, and not over four minutes. | It begins with none. Every demand stays. |
| `abuse` | The attacker could not start: 503, `behind`. | Its scout read the status once. On a busy machine a gateway may rightly refuse that. The scouts of the floods did the same. | They ask again, through `web.Read`. |
| `signer-change` | Two gateways raised `history_gap`. | The drill took 400 s, so the sleeper and the newcomer began from a snapshot. The sleeper's alarm ended 17 s later, during the audit. | On real processes every drill waits for that alarm to end before its audit. |
| `meddlers` | A gateway raised `history_gap`. | It had been wiped in the last scene, and was still fetching. Sleeps ran 1.3 s late. | The same. |
| `long-range` | The forged anchor never landed. | Its base block had three producers' anchors and then two forged ones, and only four places are open. | The forger outbids the producers. |
| `TestNothingConfirmedIsLost…`, under the race detector | No block came from a recent winner. | At a load of 700. By reading: each look read the whole base chain, which took longer as it grew. | A look begins where the last one ended. |
| `overload`, `owed`, `abuse`, `hostile-anchors`, `test/outside/promises`, TypeScript's statements | Honest wallets were refused, or a wait ran out. | At loads of 300 to 950, below other work's priority. Sleeps ran up to 2.4 s late, and gateways said that they could not keep up. | None in the tests. [The runner](short-checks.md) leaves real servers more room. |
| `TestAGatewayThatKnowsThatMoreIsAnchoredTakesNoStatusBack`, under the race detector | The tip never was block 2. | From reading: under rule version 4 an anchor brings a block with its mark, so block 2 was the tip only for a moment. | The test waits for the world's tip. |
| `TestAHoleThatThePlanAcceptsStopsNoRestoredCursor/gap/TypeScript` | Four credits, where the replica should have stopped at two. | [An empty block came first](replicas-pay-by-refs.md), and the test's gateway then served the lost one. | The scene always has that block. |
| `TestEachAnchorReplacesTheLastForASatoshiAByte` | The fourth anchor went after the third, and not in its place. | From reading: the third's signature was short, so to beat its rate took more than the operator's bound. The wallet was right. | The test takes each fee from the last transaction's true size. With signatures of the usual length its figures are the same. |
| `signer-change`, again | Two gateways raised `history_gap`, at a load over 600. | The audit began before their logs ended the alarm. The wait for that took a status that could not be read for one with no alarm. | Three such waits now need a status. |
| `promises few`, `mishaps`, `hostile-anchors`, `abuse`, `TestNothingConfirmedIsLost…` | A wait ran out, or a newcomer was refused. | At loads of 650 to 850, with blocks up to 26 s apart. In `few`, four restarted nodes caught up more slowly than the starved chain grew. By reading, a replay drops the bodies that it has fetched when one round runs out, as it did before; no run compared the two. In `mishaps` a signer took 200 s to fetch 448 old blocks. | None. |
| `TestAGrownHTTP2ConnectionTakesNoMoreThanItIsCharged` | A broken pipe, at the same load. | From reading: its client took over the 5 s that a handshake may last. | None. |
| Any drill with a window that halts the base chain | Nothing yet. | Found by reading: [a winner that declines](hand-offs-that-breed.md) ends no turn, so `Steady` and the reorg of `bad-block` could wait for it in vain, or it could take over in the middle of a scene. | They mine, or reorg, until the winner is one that does not decline. |
| `ExampleConfig_onError` | The failing gateway was not reported. | The client's fault, in 7 of 300 runs of 7d3fcb46 and 25 of 600 later. A survey that had just begun turned to the next gateway before the call had chosen its first. | The call chooses first. None of 1,000 runs failed. |
| TypeScript's large call that "pays its other rows" | It failed once at a load of 600, with the right payments. | From reading: its claim lapsed after 12 blocks, or 3 s, and was signed again with no row to skip. | It has a network of its own, with the usual window. Its demands are the same. |
