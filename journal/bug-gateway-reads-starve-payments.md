# A flood of wallets starved a gateway's payments with its reads

This bug is partly open: the flood that first showed it still does.

**How it showed.** On a fifth of a core, a gateway that told 1,000 payments a second told under 100 when wallets of the shipped Go client offered 10,000. [Earlier work](refused-work.md#left-out) measured that with five addresses.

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
