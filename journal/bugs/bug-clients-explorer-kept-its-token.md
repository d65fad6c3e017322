# An open explorer did not notice a halt, or a new chain at the same address

**Found by** a tester of the clients, reading the code.

**How it showed.** The page showed the old chain and a refusal until it was reloaded, or until the new chain had grown as long. A halted gateway that lacked the page's token refused its status, so the page never showed the alarm.

**Cause.** The page sent its read token with every request, and a gateway refuses a token that it has not reached.

**Fix.** When its status is refused so, the page asks once more with no token. It takes that answer only if the gateway has halted or serves another chain. A gateway that merely lags still shows nothing older.

**Test.** `TestTheExplorerLearnsOfANewChainOrAHaltThoughItsTokenIsRefused`.
