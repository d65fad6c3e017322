# Open: an order that is drafted again after a timeout is paid twice

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** The second draft gives no warning, and both are confirmed.
- **Cause,** by reading: Orders have no ref.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=shops-16`.
