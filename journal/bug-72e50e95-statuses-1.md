# Open: a gateway whose base node is stuck takes `final` back

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it shows:** It says `anchored` of a payment that another gateway called final.
- **Cause,** by reading: `BaseLost` covers only a base node that fails or is silent.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=statuses-1`.
