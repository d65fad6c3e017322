# `genesis` took a file that was cut inside its last amount

**Found by** a model that tested the operator's tools, and wrote none of them.

**How it showed.** A copy of the opening balances lost its last five bytes. `genesis` and `genesis check` passed, and an account opened with 12 in place of 120000.

**Cause.** A last row with no line end was read like any other.

**Fix.** `genesis` refuses such a file, and names the line, unless `--expect-total` gives each currency's total and the rows add up to it. A note that holds an address is treated alike, since it may be a row that was left out.
`genesis check` and `audit` need no flag, because the genesis's state root says whether their copy is whole.

**Test.** `TestAFileThatMayLackMoneyFoundsANetworkOnlyWithItsTotal`. Older tests whose files had no last line end now have one, or give the total.

**Cost.** A founder whose editor writes no last line end must add it, or the flag. A typed file that is cut exactly between two rows shows only with the flag.
