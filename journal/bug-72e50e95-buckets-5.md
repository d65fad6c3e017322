# Open: a keeper that was away while heads were lost may not rejoin

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it shows:** It stays at its old height with `heads_missing`, even with `archive.lost` set and after a restart. Not every run shows it.
- **Cause:** It waits for heads that nobody has. Why it sometimes skips them was not traced.
- **Fix:** None has been tried.
- **Test:** `make open-bugs BUG=buckets-5`.
