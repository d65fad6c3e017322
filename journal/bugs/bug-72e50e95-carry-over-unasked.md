# Tables that lacked paid refs were carried over unasked

- **Found by** a model that read the fixes of the connectors, as a suspicion. Another reproduced it on a real PostgreSQL server.
- **How it showed:** A dump lacked a paid ref. A reconcile saved its fillers and then failed. After a refounding, `quillway_carry_over` asked nothing, so the ref was open again. A `Cancel` did the same, and so did a restore of the server's files.
- **Cause:** Any transfer that was saved in the tables passed for proof that they were whole. But a store that is behind may save fillers, and restored files look like the original.
- **Fix:** The proof is gone. The function always asks, and names the last ref that the tables have as paid. A narrower proof would still have passed restored files.
- **Test:** `TestTablesThatSavedATransferWhileBehindAreNotCarriedOverUnasked`, `TestRestoredFilesAreNotCarriedOverUnasked`.
- **Cost:** One more statement for each account after a refounding, even if nothing was ever restored.
