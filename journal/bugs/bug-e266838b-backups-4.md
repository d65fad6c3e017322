# A keeper never mended the opening balances in its bucket

**backups-4. Found by** a model that tested e266838b and wrote none of the code.

**How it showed.** With `balances.bin` cut in half, `bucket verify` said to start the gateway, which did nothing.

**Cause.** The first byte of the first object stood for the whole.

**Fix.** The keeper compares each object with its own file at each start, and then again after a minute for each piece. It writes whatever differs. One with no file checks the pieces, and raises `archive_failing` for damage.

**Tests.** `TestAKeeperMendsTheOpeningBalancesAndTheSpareManifests`.
