# Open: one hung gateway makes `notify` fall behind quick blocks

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it shows:** With blocks of 100 ms the delay grows without end. With 2 s it stays near 4 s.
- **Cause,** by reading: Each batch of 16 blocks can wait 4 s for that gateway.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=shops-19`.
