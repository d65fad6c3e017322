# `Incoming` waited in silence with another network's cursor

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** After a refounding it gave no deposit and no error until the new chain was as long as the old.
- **Cause:** A cursor named no chain, and one beyond the tip was waited for.
- **Fix:** That of [the foreign cursor](bug-72e50e95-foreign-cursor.md). A bare height with no balance is still waited for, since that is how a caller starts at a later block.
- **Test:** `TestACursorOfALongerChainIsRefused`. It now takes its cursor from a longer chain, with and without the id, where it had a bare height.
