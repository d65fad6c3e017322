# A flood of wallets starved a gateway's payments with its reads

This bug is partly open: the flood that first showed it still does.

**How it showed.** On a fifth of a core, a gateway that told 1,000 payments a second told under 100 when wallets of the shipped Go client offered 10,000. [Earlier work](../refused-work.md#left-out) measured that with five addresses.

**Found by** a developer, measuring a gateway under a flood.

**Cause.** There were three.

- Wallets read before they pay, and reads had slots of their own. So they took the gateway's time for payments that it then had no time to take.
- A read is quick to take in, so its connection kept its credit. The excess was refused, came back a second later, and the refusals took the time instead.
- The load's wallets share connections. It opened thousands more when their credit fell, and its requests used up their timeouts in its own queue.

**Fix.** A client's reads give way while its bytes wait to be read or its submissions wait for a slot. A request uses credit until it gets a slot.

**Measured.** A gateway on an eighth of a core, which confirmed all of 600 payments a second, was offered 3,000 from five addresses, over TLS. Each figure is the payments a second that one run told, after its first 8 s.

| The gateway | `quillway load`, for 22 s | A copy of it that obeys credit, for 40 s |
|---|---|---|
| Before | 173, 235 and 56 | 335, falling to under 200 |
| With only the credit | 110 | 470, in 22 s |
| With only a stronger form of giving way | 242, falling to 10 | 643, falling to 250 |
| With both, as fixed | 182 | 759, and steady |

Both, with the stronger form, told 1,227. That form rests a slot for up to 100 ms, which other clients' reads would wait for, so it was left out.
Wallets that each open a connection were timed only before the fix: the gateway told all of 100 a second, and 117 when it was offered 1,000.

**Test.** `TestAClientsReadsGiveWayToItsOwnPaymentsAndToNobodyElses`, `TestRequestsThatWaitForASlotUseCredit`, `TestAClientWhoseReadsWaitForASlotIsToldToSendLess` and `TestOneClientCannotUseUpTheCreditOfAProxysConnection`.
None measures the rate, which needs starved cores in real time.

**Cost.** While an address sends more than the gateway can read, its reads that need a slot get as little as an eighth of the time, and more of them are refused.

**Still open.** Under `quillway load` the gateway still loses most of its rate, since each new connection brings more credit. For a while the load itself was made to obey credit. That changed the workload of a drill and mended nothing, so it was undone.
`TestAFloodGainsNoCreditByOpeningMoreConnections` is expected to fail. It shows that cause, and measures no rate.
A trusted proxy's requests use no credit while they wait for a slot, and a flood through one was not timed.

## A later look

The gateway had one core, and the load and six other nodes had three, on a busy machine. Figures are payments told a second.

**Connections were closed for files that they did not take.** Under a limit of 20,000 files a gateway allowed 17,500 times 32 KiB for connections, so 13,000 that had grown filled it. Their clients came back, and the handshakes took up to a tenth of the core.
Files and memory are now limited apart. Offered 40,000 on 13,000 connections, a gateway closed 5,970 before, and 0 to 641 after. Its rate was 9,237, and then 12,597, 6,466 and 8,720, so no gain in that is shown.

**Much of the loss with more connections was the load's.** A request that waited for a new connection was sent with what was left of its 5 s, which in a long queue is nothing. Blocks took 20,000 a second, and 7,966 were told. With its whole timeout from the sending, as the shipped clients give it, 18,652 were, against a best of 22,990.
That is one run each, with the load on other cores, and **no gain of the product's.** A client that hangs up as it sends cannot be told anything.

| Tried at 13,000 connections, where 11,000 offered gave 9,975 | Told |
|---|---|
| While over 500 connections wait to be read, one that is read 250 ms late may not replace its requests | 9,964, 10,853 and 11,338 |
| The same from 500 ms | 10,572, 8,001 and 7,642 |
| Such a connection earns no credit for 3 s, before the change of the limits | 8,817, against 9,237 |

The first looks like a cure, and is one condition in `noteLag`. It was left out because a block's replies make a gateway near its limit that late too, and its cost to 100,000 reads a second was not measured.

**What is left is mostly a flood's first seconds.** Every idle connection has credit for 500 requests, so seconds of work are in the sockets before any is read late. In the worst run, at a load average over 400, blocks took 160,000 of those while nobody was told for 12 s.

**On 32 quiet cores** (c8b123c6), `bench/target gateway-payments`' network and load ran for 14 s, four at a time, unaudited, three times. The figures are from the load's lines of progress, and there was no control.

| Connections | Offered; told | Ten times as many offered: told |
|---|---|---|
| 4,000 addresses | 14,000; 14,095, 13,928 and 14,201 | 14,954, 17,216 and 17,386 |
| One address that opens up to 1,024 | 20,000; 15,890, 19,722 and 17,957 | 16,474, 15,852 and 16,297 |

The gateway carried all of 14,000, so its best is higher, and was not searched for. Against the highest figure in that row, the worst flood kept 86%. No change above is shown to have caused the rise from 77%, which was one run. One address kept 104, 80 and 91%.
