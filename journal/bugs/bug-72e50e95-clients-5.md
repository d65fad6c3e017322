# `SendAll` paid a part of its list after a full disk

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** Of 100 payments whose save failed, 51 went with the next payment.
- **Cause:** Each whole line of the file counted by itself.
- **Fix:** Every line of a save but its last says `more`. A save that was [cut short](bug-72e50e95-wallets-2.md) is dropped when the store opens.
- **Test:** `TestAStoreCutShortByACrashKeepsItsWholeSaves`.
- **Cost:** Earlier releases take such a line for damage.
