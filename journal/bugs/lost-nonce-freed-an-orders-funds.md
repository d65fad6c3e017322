# Between two calls, an order that had lost its nonce lost its funds to a later one

Found by a run of the checks on a starved machine, where `TestAnOrderThatTheBalanceCoversIsNotRejectedUntilOthersHaveTakenItsFunds` took over 6 s and the later order was paid.

**Cause.** A payer's call ends every 6 s, and the next begins 250 ms later. A wallet takes an order that no call waits for, and whose exact nonce is used, for [one that was given up](bug-e266838b-wallets-5.md). So it held no funds in that gap. With calls of 200 ms the test failed both times that it ran.

**Fix.** The payers give the option `Repeats`, and such an order keeps its funds until it expires, as one with the usual claim does.

A claim by the payer during the gap would not do: another call reads the claims before it proves the account, and so could miss it. A time of grace in the wallet would fail on a slow machine.

**Test.** `TestAPaymentThatHasLostItsNonceKeepsItsFundsOnlyIfItsCallerRepeatsIt`, and its twin in `retries.test.ts`.
