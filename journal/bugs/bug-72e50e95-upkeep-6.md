# The keepers could be replaced by gateways that had no history yet

- **Found by** a model that tested the operators' procedures, and wrote none of it.
- **How it showed:** One proposal replaced both keepers by two that were still fetching. `submit` passed it, the old buckets were taken away, and final blocks were nowhere.
- **Cause:** A gateway counted as ready once it followed the chain.
- **Fix:** If a gateway on which history depends goes, `show` and `submit` ask the signers how far they have dropped blocks, and those that stay how far they have them. Two buckets must have them all, or one if no keepers are named. The signers do not enforce this, so that `--force` can still unlist a dead keeper.
- **Test:** `TestAKeeperGoesOnlyOnceThoseThatStayHaveWhatSignersHaveDropped`.
- **Cost:** A keeper that does not listen for peers cannot be asked, so such a change then needs `--force`.
