# A paid row was told as not paid

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** A row was made a note after another command had sent it. The payout said that it "is not paid".
- **Cause:** That line was printed without a look at the store.
- **Fix:** A note is matched with what the payout has signed for its receiver, and with any payment whose ref it holds. The run names each that is not proven rejected, also as `signed_notes` in its JSON. It goes on, since people do set paid rows aside.
- **Test:** `paidNote`, in `TestAFirmsCommands`.
- **Cost:** One read for each such payment, for 10 s at most. The rest "may have been paid".
