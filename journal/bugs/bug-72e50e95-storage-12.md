# A folder bucket whose writes hung used up the gateway's memory

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** The heap grew by a segment at each try: from 23 to 49 MB in two minutes. It now stays at 22 MB.
- **Cause:** Each write that was left behind kept its data.
- **Fix:** That of [storage-9](bug-72e50e95-storage-9.md). Repairs of many segments write different objects, so hung writes may also keep only 256 MiB in all.
- **Test:** `TestWhatHungRequestsKeepIsBounded`.
- **Cost:** If writes of that much never return, the gateway needs a restart once its disk is mounted again.
