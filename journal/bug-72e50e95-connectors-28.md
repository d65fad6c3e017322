# Go's `SendAll` shuffled its orders

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** New accounts each got a wage, and then a bonus below the reserve. Most bonuses came first, and were rejected.
- **Cause:** The waiting orders were taken from a map.
- **Fix:** They are numbered as they are given, and placed in that order.
- **Test:** `TestOrdersArePlacedAsTheyAreGiven`.
- **Cost:** A sort at each poll.
