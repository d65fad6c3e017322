# An order that was drafted again after a timeout was paid twice

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** The second draft took the next nonce with no word, and both were confirmed.
- **Cause:** Nothing remembered an order.
- **Fix:** The wallet's folder notes each order that it drafts or submits, until `submit` has shown its end. An equal draft with another nonce stops, unless `--nonce` is given. An order that was only drafted counts for six days, since another machine may have submitted it.
  Searching the account's history would work across machines, but a gateway could hide the payment, and every regular top-up would stop.
- **Test:** `redraftedOrder`, in `TestAFirmsCommands`.
- **Cost:** One synced file for each draft and submit. A machine that only drafts needs `--nonce` for an equal order within six days.
