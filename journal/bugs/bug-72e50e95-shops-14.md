# A row that was made a note was paid all the same

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A payout timed out with its rows signed. One was set aside, and the next run said that it was not paid, and sent it.
- **Cause:** A wallet sends every open nonce, and the command did not look for signed rows that had left the file.
- **Fix:** The run stops while such a row is pending, and names `cancel`.
- **Test:** `droppedRow`, in `TestAFirmsCommands`.
- **Cost:** One read, if a signed row has left the file.
