# A new pain.001 passed for paid on a second machine

- **Found by** a model that tested e266838b and wrote none of the code (public-4).
- **How it showed:** February's `RENT` said "1 paid", and sent nothing. That took a `CreDtTm` with no zone, or a file that was made before January's was paid, which was a known issue (U12).
- **Cause:** A machine with no note of an id went by the order's dates.
- **Fix:** An id that is paid, and that this machine did not sign from this very order, stops the run until `--resent`. The comparison of dates is gone. A second machine now needs that flag to finish a pain.001.
- **Test:** `TestAnEndToEndIDThatComesInAnotherOrderDoesNotPassForPaid`.
