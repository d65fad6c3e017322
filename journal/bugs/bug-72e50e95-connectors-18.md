# After a switchover, Go replicas stayed with the read-only server

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** Nothing was paid or credited 100 s after the database's name had moved.
- **Cause:** A connection went back to the pool after any error of the server.
- **Fix:** A connection on which anything fails is closed, as in TypeScript. Reads fail on a standby too, since its answers may be stale.
- **Test:** `TestReplicasLetGoOfAServerThatIsReadOnly`.
- **Cost:** A new connection after each failure.
