# The notifier began too late if the clock was fast at the first add

services-15. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Accounts were added while the clock was five minutes fast. It was set right, and a deposit from before the first start was never told.

**Cause.** A new account needs no date, so `add` asked no gateway. But the first change's date says where a new folder begins.

**Fix.** Before the first run every change asks the named network for its date. If there is none, and a change's date is yet to come, the notifier asks for `--from`.

**Test.** `TestANewFolderAsksWhereToBeginIfTheClockWasSetBackSinceItsAccountsWereAdded`, and `TestNotifyChangesAHolderBeforeItsFirstRunOnlyIfANetworkChecksTheClock`.
