# A read of an account waited for each lost gateway in turn

**How it showed.** With a region frozen, [a new wallet's `Prepare` sometimes took 7 to 12 s](../a-second-try-leaves-its-region.md#what-is-left), and a question about an unknown account 4 s for each frozen gateway.

**The causes,** as shown on paper. A region's loss often stalls the chain for a moment. A survey in that moment finds no gateway vouched for, so the client went on preferring its frozen one. And a round that gets only old answers, refusals or denials goes on to every gateway, one after the other.

**The fix,** in Go and TypeScript. Such a survey now turns from a lost gateway. Once a read's first try has failed, all lost gateways are asked for their status at once, and one that stays silent for 4 s has had its chance. A round waits only 0.5 s for them if another round follows, or an old proof will do. No account is called unknown on less evidence than before.

| On paper, in Go, with 3 of 15 gateways frozen, in s | Before | After |
|---|---|---|
| A new client's `Prepare`, while the rest give old proofs for 1.5 s | 5.0 | 1.5 |
| The same, while the rest refuse | 6.0 | 2.6 |
| An unknown account, once the client has met the frozen ones | 12.0 | 4.0 |
| An unknown account, if it has met only one | 13.7 | 9.7 |

It was not timed on real processes.

**What failed.** Sounding for every kind of read. A gateway that crawls then takes its time twice, and a statement went from 5 s to 9 s. An account's read still pays that, once, to a lost gateway that has come back slow.

**Tests.** `TestANewWalletIsPreparedThoughARegionIsLostAndTheRestStall`, `TestLostGatewaysHaveTheirChanceToKnowAnAccountSideBySide`, and `outage.test.ts`.
