# A renamed payout paid a row that was made a note

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A payout timed out. A wrong row was set aside, in a copy with another name. The next run said that the row was not paid, sent it, and exited with 0.
- **Cause:** The search for dropped rows saw only those of the payout's own name.
- **Fix:** Every pending payment outside the file stops the run, if the file may be a mended copy: it has another payout's ref, or a note or a new row for a pending payment's receiver. The check comes before the file's refs are noted as the payout's, or a second try would pass.
  Stopping for any pending payment is simpler, but one timeout would then hold up every unrelated payout. So a file that shares no name, ref or receiver with the pending rows is another payout, and carries them along.
- **Test:** `droppedFromACopy` and `besideAPendingPayout`, in `TestAFirmsCommands`.
- **Cost:** One more read of the account, for a payout to anyone who was paid before.
