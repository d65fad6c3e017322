# On a private network with openers, an admitted account could not be paid

keys-1, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `send` said that the receiver had yet to be opened. services-8 is the same bug.

**Cause.** `payable` had its own idea of an open account, which left out the flag that an admission sets.

**Fix.** It asks `Account.Empty`, as the ledger does.

**Test.** `TestAnAccountThatWasOpenedWithNoMoneyIsPayable`.
