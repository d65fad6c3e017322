# A connection that ended at its login crashed a TypeScript replica

- **Found by** `TestReplicasLetGoOfAServerThatIsReadOnly`, by chance, on a busy machine.
- **How it showed:** The process ended with an unhandled `error` event.
- **Cause:** The listener was added once the pool's promise had resolved. The server's error came in the packet that ended the login, which is earlier.
- **Fix:** The listener is added in the pool's callback. Go has no such events.
- **Test:** `TestAConnectionThatEndsAtItsLoginGivesAnErrorThatTheCallerCanCatch`.
- **Cost:** None.
