# Replicas spent a batch's last money on heads

- **Found by** a model that tested the fixes of the connectors, and wrote none of them.
- **How it showed:** An account had the amounts and fees of 200 orders, and one head's fee. One order was rejected for good.
- **Cause:** The window of [connectors-3](bug-72e50e95-connectors-3.md) cut every large batch, whatever the key. Its parts went in several [rounds](../rounds.md), each with a head.
- **Fix:** That of [banks-2](bug-72e50e95-banks-2.md). A batch is cut only if its key needs over 4 s for it, or after a term's first order, which takes no head.
  Trying a refused order again alone would not do: by then the heads have spent its money.
- **Test:** `TestABatchIsCutNoMoreThanItsKeyNeeds`.
- **Cost:** A slower key, or over 4,096 orders, still takes several rounds, as overlapping calls do. The guide says how much to keep for them.
