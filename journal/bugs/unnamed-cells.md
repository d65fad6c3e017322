# A row that said MXN was paid in dollars

**How it showed.** `ADDRESS,2000.00,MXN,ID001`, the layout of other payers' files, paid 2,000.00 USD to a dollar address. The total agreed.

**Cause.** With no header, the third cell was the memo, whatever it held.

| Option | Verdict |
|---|---|
| Demand a header whenever a row has a third cell | Sure, but it breaks every `ADDRESS,5,Rent` that the guide allows. |
| Refuse only the network's own codes | Misses `EUR` on a network that has no euros, which is the likelier slip. |
| Go by the cell's shape | Chosen. It takes ISO 4217 from `x/text`, the network's codes, any three capitals or two letters, a currency sign, and a second address. A header settles it, and a total does not. |

**Siblings.** The fourth cell, and the memo of a list to freeze or admit, have the same check. A second amount is a doubt that a total settles. A founding file's third cell was already refused unless it is a state.

**What is left.** A word such as `pesos` is still a memo, since no shape tells it from `wages`. `JAN` now needs a header.

**Test.** `TestACellThatMayQualifyTheAmountIsTakenForTextOnlyUnderAHeader`.
