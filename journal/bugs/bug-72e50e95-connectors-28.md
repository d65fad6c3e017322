# Go's `SendAll` shuffled its orders

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** New accounts each got a wage, and then a bonus below the reserve. Most bonuses came first, and were rejected.
- **Cause:** The waiting orders were taken from a map.
- **Fix:** They are numbered as they are given, and placed in that order. A wage and its bonus could also be parted by the end of a batch, or by a refused order between them. So in both languages an order below the reserve is tried again, once earlier and larger ones to its receiver are decided.
- **Test:** `TestOrdersArePlacedAsTheyAreGiven` and `TestAnOrderBelowTheReserveWaitsForAnEarlierOneThatOpensItsReceiver`.
- **Cost:** A sort at each poll, and a second try before a rejection for the reserve.
