# `cancel` of one row paid the other rows

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** Staff cancelled the second row of a wrong payout. The first and third were paid.
- **Cause:** `Cancel` sent every open transfer whenever its rival was stuck.
- **Fix:** It sends only fillers, and stops if earlier payments are open. `CancelAll` and `cancel --all` stop a whole payout.
- **Test:** `TestCancellingOnePaymentPaysNoOther`, and "pays no other row when it cancels one" in `TestTheWallet`.
- **Cost:** A payment cannot be cancelled before the earlier ones are decided.
