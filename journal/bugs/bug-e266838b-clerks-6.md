# `cancel ID` left the rows of a begun order payable

- **Found by** a model that tested the fixes to e266838b and wrote none of the code (clerks-6).
- **How it showed:** A large order was half paid, and a direct run of its file was cut short. `cancel ID` exited with 0, and the order then paid 1,493 rows.
- **Cause:** It left out each row that the store had signed, which only `--all` had closed by then.
- **Fix:** It closes every row of the order that the book lacks, and says that it is too late for the first part. [A last check](../what-cancel-means.md) gives the exit status.
- **Test:** `TestCancelByIDClosesEveryRowOfAnOrderThatHasBegun`.
