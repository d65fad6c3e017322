# TypeScript replicas used up the server's connections

- **Found by** a model that tested the connectors, and wrote none of them.
- **How it showed:** With the standby away, three pools of 6 held 27 processes after two minutes.
- **Cause:** A timeout closed the socket, which a server that waits for its standby does not notice.
- **Fix:** A statement that is given up is cancelled first.
- **Test:** `TestAStatementThatIsGivenUpLeavesNoProcessOnTheServer`.
- **Cost:** None.
