# The replicas' tables could not be upgraded in a database that publishes all its tables

- **Found by** a model that tested the PostgreSQL replicas, and wrote none of them.
- **How it showed:** After `CREATE PUBLICATION ... FOR ALL TABLES`, every new replica failed to open, in both languages. Nothing was lost.
- **Cause:** The upgrade of [connectors-12](bug-72e50e95-connectors-12.md) updates a scratch table with no key, which PostgreSQL refuses if the table is published.
- **Fix:** The table is unlogged, so no publication includes it. A key would have sent its rows to subscribers that lack it.
- **Test:** `TestAnUpgradeWorksInADatabaseThatPublishesAllItsTables`. It has no subscriber.
- **Cost:** None.
