# Open: a restore pays an order of an earlier release that was rejected

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** The dump has it as pending, and replicas pay it unasked.
- **Cause,** by reading: The upgrade gives old orders an empty `origin`, which matches any.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=tills-14`.
