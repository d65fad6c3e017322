# On a private network a deposit that was set aside was never credited

services-3. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** A client that read for 41 accounts was refused the deposit's receipt at every try.

**Cause.** A read by id alone shows the 32 newest passes, and the account's was older.

**Fix.** `Client.ReceiptOf`, and `account` in TypeScript's `receipt`, name the account. The receivers use those.

**Test.** `TestOnAPrivateNetworkADepositThatIsSetAsideIsCreditedHoweverManyAccountsAClientReadsFor`.
