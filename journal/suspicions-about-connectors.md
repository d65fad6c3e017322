# Suspicions about the connectors

Models that tested the replicas and `notify` left these leads. Each was read against the code, and a test is named where one shows the outcome.

| Suspicion | Outcome |
|---|---|
| A stale read from a standby pays a rejected order. | No bug now. Every statement refuses a read-only server, and a save or a decision fails unless its order is pending. `TestReplicasLetGoOfAServerThatIsReadOnly`. |
| After logical replication, positions begin again, and new orders are never read. | No bug now. `TestOrdersArePaidThoughTheirPositionsBeginAgain`. |
| A person gives an order a status that no replica knows, and it is carried over. | A bug. `quillway_carry_over` now takes a signed order with such a status for undecided. `TestARefWithNoOrderStaysPaidOnANewNetwork`. |
| `pg_restore --clean` of an older dump over upgraded tables leaves a mixture. | A dump of version 2 loads whole, and with `--if-exists` gives no error: `TestADumpOfVersion2ReplacesUpgradedTables`. That needs every new function's signature to name no table's row type. A dump of version 1 gives errors, and replicas then fail without paying or crediting. Load that one into an empty database. |
| A foreign key to an order's ref stops the upgrade from version 1. | By reading, it does. The upgrade is one transaction, so nothing is lost. The guide now says to drop it. |
| A link that is cut inside a statement keeps a lock. | Not tried. It could only delay. |
| `add --same-holder` with no ref erases one. | No bug now. `TestMendingARefThatTheFolderDoesNotKnowHandsNothingOver`. |
| `notify secret` prints a derived secret for the url of `--url`. | By reading, it does, as its help warns. The endpoint refuses those webhooks, so they wait, and the log says so. |
| A removal or a mended url waits for the next block. | A bug: [apps-4](bugs/bug-72e50e95-apps-4.md). |
| After a refounding, no gateway shows how a signed order ended. | Open. `quillway_carry_over` refuses until a person decides it, so nothing is paid twice unasked. The guide now has services read the last blocks before the gateways stop. |
