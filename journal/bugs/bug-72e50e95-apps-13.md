# `freeze` sent what a restored wallet held back, and a ref was paid twice

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A payout from the freezer's account said "reconcile the store first". A `freeze`, `unfreeze` or `admit` then sent its rows, and paid 10000 for 5000.
- **Cause:** These commands share their key, so as not to wait for a reconciliation. Such a wallet ignores [heads](../rounds.md), and sends all that is open.
- **Fix:** They first call `ResolveHeldBack`, which passes the store's heads as a payment would. If the store proves to be behind, it stores a filler over each held payment, and those leave with the freeze. To check the store once would not do: the lost transfer may win only when the head is sent.
- **Test:** `TestAFreezeSendsOnlyThosePaymentsAlongThatCannotHaveBeenPaid`.
- **Cost:** Only where payments are held back. The freeze then waits a block for each head, and is not signed while the head is pending or the store cannot be checked. A cancelled row costs a fee, as it would in `reconcile`.
