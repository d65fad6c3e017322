# Three differences from banks' files and from Bitcoin Core

Found by a model that compared e266838b with outside sources, and wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `send --pain001` refused the id `2027-01-12` after `INV-12`, and no flag let it through. | It looked for a spreadsheet's changes, as in a CSV. | Not between two banks' orders. It still does if the earlier ref may be from a CSV. | `TestTheIDsOfTwoBanksOrdersAreNeverTakenForASpreadsheetsWork` |
| A camt.053 for a day at +13:00 had entries that importers dated the day before. | Its times were in UTC, and importers cut the time off. | They are in the period's zone. | `TestAStatementIsWrittenAsTheFileThatPassedTheSchema` |
| A Bitcoin node that had fallen far behind counted as fit. | Core reports a download only once in each run. | A node with over six more headers than blocks has no tip. | `TestANodeThatLacksTheBlocksOfManyHeadersHasNoTip` |

Two differences in links stay. `+` is a space, as forms and `URLSearchParams` write it, and to read it otherwise would give a bill that was paid a new ref. A `#` is part of the memo. If a browser cuts the link there, the link has lost its chain and is refused.
