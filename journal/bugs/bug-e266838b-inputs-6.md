# Transfers that cost nothing made honest producers lose turn after turn

- **Id:** inputs-6.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** With 30 accounts whose bulk transfers waited for funds, a stream of transfers that could never be confirmed cost 31 turns in a minute.
- **Cause:** That of [inputs-2](bug-e266838b-inputs-2.md), and any arrival woke a refused sender, though nothing had changed at its next nonce.
- **Fix:** That of inputs-2. A refused sender is now woken only by a payment, by a block that bears on it, or by an entry at that nonce. A gateway's repeat of such an entry needs no signature, so it counts against that gateway's rate of retries.
- **Test:** `TestNothingThatClientsSendJamsAnOutboxOrAPool`.
- **Cost:** None.
