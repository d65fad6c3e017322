# Open: a gateway that wakes calls a final payment confirmed

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it shows:** Without a base node, it says so to a repeated POST.
- **Cause,** by reading: `mayHaveChangedUnseen` takes any block above the gateway's own tip for a new one.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=statuses-4`.
