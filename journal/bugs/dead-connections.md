# Some connections took minutes to notice that the other end was gone

Every long-lived connection was checked.

| Connection | Before | Now |
|---|---|---|
| Peers | Pings, 20 s | Unchanged |
| Base nodes and Bitcoin's RPC over HTTP/2 | A timeout ended only its stream, so every call used the dead connection until TCP gave up, after 15 minutes | Pings, 15 s |
| The simulator over HTTP/1.1 | Each idle connection cost a timeout of its own | One failure closes them all |
| Webhooks | Pings, 30 s | 15 s |
| Any that `dial.Default` makes, S3's too | 150 s if idle, and 15 minutes with bytes on their way | 20 s; the second only on Linux |
| A gateway's and an admin port's clients | A stream to a dead client lasted 15 minutes | 30 s, on Linux |
| The clients of `notify --admin`, which came later | Over 150 s | 30 s, on Linux. It shares the nodes' listener, and only [a run](../trying-the-known-bugs-fixes.md#dead-connections) shows it. |
| Go's client and its streams | Pings, and 15 s of silence | Unchanged |
| TypeScript's streams | A silent stream was left, but the next used its dead connection | That connection is pinged at once |
| The explorer's stream | Never | 15 s |
| Python | 150 s, and then it gave up | It waits in polls of 10 s, and asks again after 20 s of silence |

**Tests.** `client/dial/alive_linux_test.go`, `http2.test.ts`, `TestAStreamThatFallsSilent…` and `TestThePythonClientLeavesAConnection…`.
