# Replicas assumed too much of their server

| Assumed | What a user saw | Fix | Test |
|---|---|---|---|
| Every warning is a cancelled wait for the standby. | Near a wraparound of transaction ids, nothing was paid or credited, though the server took writes. | Only a warning from `SyncRepWaitForLSN`, or from no named routine, is a failure. Others go to `OnError`, one a minute. | `TestAWarningOfTheServersIsPassedOnAndStopsNothing` |
| Every primary answers `pg_current_wal_lsn()`. | On Amazon Aurora, by a public report, every order would fail. | If it is refused, the server's start takes the timeline's place. Each restart then puts unsigned orders in doubt, which is safe. The control file's timeline was rejected: it lags a promotion. | `TestAServerThatHidesItsLog…`, with the function replaced. Aurora was not run. |
| A dead connection is the only one. | After a server vanished, each idle connection of the pool cost a call's 15 s, or a transaction's minute. An upgrade waited for ever. | One call with no reply closes all idle connections. Beginning and committing get 15 s, and sockets get TCP keepalive. | `TestOneCallThatGetsNoReply…`, `TestTypeScriptGetsPastSilentConnections`. No test covers keepalive, which needs lost packets. |

Three more went with [the guessing at restores](../receiving-plans.md): that there is one synchronous standby, that a row's `xmin` is its transaction's id, and that only a copy changes it.
