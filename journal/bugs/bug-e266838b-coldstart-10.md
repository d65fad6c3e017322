# One unreadable object stopped a keeper's tail and snapshots

**coldstart-10. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** After a restart beside an unreadable manifest of a snapshot, the chain went on by 1,400 blocks and the tail by none.

**Cause.** The `Backup` had a list of failed reads of its own, which nothing examined. One failed read ended the listing, and the tail waited for that.

**Fix.** The archive and its `Backup` share the list. A snapshot or genesis that cannot be read holds up nothing else, and errors name the object. Once the tail has been listed, no write waits for a listing that fails.

**Tests.** `TestAnObjectThatTheServerCannotReadCostsOnlyItself`.
