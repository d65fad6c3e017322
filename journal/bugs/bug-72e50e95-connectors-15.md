# Two roles got two sets of tables, and credited twice

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** One deposit of 250 was credited as 500.
- **Cause:** `Open` looked for the tables only along its own `search_path`.
- **Fix:** `Open` refuses an account that another schema has, or if it may not read that schema's accounts. Different accounts may still have different schemas.
- **Test:** `TestAnAccountThatAnotherSchemaHasIsRefused`.
- **Cost:** Services that share a database must be allowed to read each other's `quillway_accounts`.
