# A proven balance became zero

**Found by** a reviewer of commit 59b8f94.

**How it showed.** With one gateway lagging and the other overloaded, a wallet that had just been shown 495 refused to pay with "has 0 to spend". A liar could do the same on purpose.

**Cause.** One refusal was final if the other gateways gave any error, and a denial's height was not compared with what had been proven.

**Fix.** In Go and TypeScript, "no such account" counts only if every gateway says it, each from a block no older than the highest proven, and never for an account that the client has proven (it remembers 1,024). A `not_found` whose token is below the highest proven block counts as `behind`, and so does the denial of a receiver.

**Test.** `TestAnAccountIsEmptyOnlyIfEveryGatewayThatIsUpToDateSaysSo`, `TestAGatewayThatLagsCannotUnproveAnything`; "an account is empty only if every gateway says so" in `replies.test.ts`.

**Cost.** While a listed gateway is down, reading an account that has never been paid times out, and so does paying from it.

**A flaw of that fix.** The search for a rejection waited for every gateway too. So with one dead, `Check` of a transfer from such an account timed out, and so did a `Submit` that held one among other senders'. A denial decides nothing there, so one is now enough. `TestADeadGatewayHoldsUpNothingButTheBalanceOfAnAccountThatWasNeverPaid` shows it, and that a first payment, its credit and a statement go on.
