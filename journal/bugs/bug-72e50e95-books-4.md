# `Skip` took another network's cursor

- **Found by** a model that tested the fixes of the connectors, and wrote none of them.
- **How it showed:** After such a `Skip`, `Receive` credited nothing, and blamed a gateway.
- **Cause:** `Skip` ignored the cursor's chain id.
- **Fix:** It refuses a cursor of another network.
- **Test:** `TestNoCursorIsSkippedToAPlaceOnAnotherNetwork`, in Go's tests of PostgreSQL. TypeScript has none.
