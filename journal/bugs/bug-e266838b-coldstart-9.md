# One unreadable object made a bucket useless for a restore

**coldstart-9. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** The server answered 500 for an old snapshot's manifest, and every node stayed at block 0.

**Cause.** The `Backup` had a list of failed reads of its own, which nothing examined. One failed read ended the listing, and the tail waited for that.

**Fix.** The archive and its `Backup` share the list. A snapshot or genesis that cannot be read holds up nothing else, and errors name the object. Once the tail has been listed, no write waits for a listing that fails.

**Tests.** `TestAnObjectThatTheServerCannotReadCostsOnlyItself`.
