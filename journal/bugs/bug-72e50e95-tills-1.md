# The `cancel` that a payout advised was refused

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** It worked only for the first pending row.
- **Cause:** Nonces are used in order, and the advice ignored the earlier ones.
- **Fix:** If other payments are pending before the row, the advice is `cancel --all`. It also names the account.
- **Test:** `droppedFromACopy`, in `TestAFirmsCommands`, runs the advice.
- **Cost:** The good rows are cancelled too, and need new refs.
