# A new notifier missed deposits if a fast clock had dated its first accounts

Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Accounts were added while no gateway could tell the time, by a clock that was over a minute fast and was then set right. The first run began after their first deposits.

**Cause.** The date in the change's name was all that said when it was made. Once that date had passed, nothing showed that it was wrong.

**Fix.** The name also has the machine's boot id and uptime, which nobody sets, and the first run goes by those. If the machine has restarted in between, or is another, it asks for `--from`. Earlier releases read such names as before.

**Cost.** That question, once, for a folder that was filled with no network named and then moved or rebooted. Only Linux gives an uptime here. Elsewhere, and for changes that an earlier release put, the clock was at first still believed. Nothing tells a right clock from a fast one there, so the first run now asks too. To begin a day earlier instead would tell of deposits from before the accounts were added.

**Test.** `TestAFirstRunGoesByTheUptimeAndAsksWhereToBeginAfterARestart` and `TestAFirstRunAsksWhereToBeginIfOnlyTheClockHasDatedItsAccounts`.
