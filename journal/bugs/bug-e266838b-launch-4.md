# The guide to founding failed with a currency, and the summary denied the openers

launch-4, found by a model that tested e266838b and wrote none of the code.

**How it showed.** Its flags exclude `--currency`, and `genesis` said that anybody could open accounts.

**Cause.** The guide knew only the unnamed currency, and `DescribeBounds` never read the openers.

**Fix.** The guide has the other flags, and the summary goes by the openers.

**Test.** `TestWithOpenersNoOpeningRowIsLeftUnopenedAndTheSummaryIsTrue`.
