# A request that its second gateway refused waited for a frozen first

K41, a known issue of e266838b, found by [the runs of a lost region](../a-second-try-leaves-its-region.md#what-is-left).

**How it showed.** On paper, with 15 gateways in five regions, in seconds:

| With one region frozen | Before | After |
|---|---|---|
| A read, which the next region refuses | 4.1 | 1.0 |
| A payment, likewise | 8.5 | 1.6 |
| A read, while all the rest refuse for 1.5 s | 4.0 | under 2.2 |
| A read that its own gateway refuses, whose neighbours are frozen | 4.1 | 0.7 |
| An unknown account, if the client has met none of the frozen ones | 13.1 to 14.4 | 4.7 to 5.7 |

**The cause.** A call had one hedge, at its first try, and any answer ended it. A denial from the second gateway even began the first one's 4 s again.

**The fix,** in Go, TypeScript and the load. A request that is put off goes on to others, up to three in a row, but only if its late gateway fails a question too. So an overload is sent no more than before. A read is hedged at whichever try is the first to be late. Once an account has been denied and a gateway is late, all that are left are sounded side by side.

**What is left.** An unknown account still takes 4 s while any gateway is frozen. That is the chance which the only honest gateway must have, if it is slow.

**Tests.** `TestARequestThatItsSecondGatewayRefusesGoesToAThird`, `TestAReadAtALostGatewayIsAnsweredSoonAfterTheRestRecover`, `TestAReadIsHedgedAfterItsFirstGatewayHasFailed`, `TestGatewaysThatHaveOnlyJustFrozenHoldUpAnUnknownAccountOnce`, and `outage.test.ts`.
