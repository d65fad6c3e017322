# A cut could release a founding file's only frozen account

**How it showed.** A hand-written file ended with `ADDRESS,5,frozen`, and a copy broke off after the `5`. Its total was still right, so `genesis --expect-total` opened the account unfrozen.

**Cause.** A last row with no line end was refused only if an earlier row was frozen, or if the file had a chain's last balances.

**Fix.** It is refused whenever a currency has a freezer. A file that is compared with a genesis is no longer refused for this, since the root shows a lost cell.

**Test.** `TestNoCutOfAHandWrittenFileReleasesItsOnlyFrozenAccount`.
