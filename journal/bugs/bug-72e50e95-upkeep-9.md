# A genesis that was dated a year ahead passed its check

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** Payments were dated a year ahead, and a statement of today left today's payment out.
- **Cause:** `genesis check` neither showed nor judged the dates.
- **Fix:** It shows both dates, and fails if either is ahead.
- **Test:** `TestGenesisCheckShowsTheDateAndRefusesOneAhead`.
- **Cost:** None.
