# A ref was paid again from another of the wallet's accounts

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** With `--from` forgotten, the default key paid every row again.
- **Cause:** Only one account's store was consulted.
- **Fix:** A new ref is sought in all the wallet's stores, unless `--separate-refs` is given. Two commands that start at the same moment from two accounts can still both pass.
- **Test:** `TestARefIsNotPaidAgainFromAnotherAccountOrOnAnotherNetwork`.
- **Cost:** A new ref reads every store in the wallet. That was not measured.
