# Running as a service

## Hearing of payments

**The problem.** `Incoming` proves one account by its balance. On 50 idle accounts it made 112 requests a second, so it could not watch 3 million.

**Chosen: fetch every block whole.** The signers' header covers all its transfers, so there is nothing to add up, and the cost does not depend on the number of accounts. The price is the whole chain's traffic, in hex: about 12 MB a second at 30,000 transfers.
A filter at the gateway would cost less, but nothing in a header could prove that a filter had left nothing out.

- A denial has no proof, so the feed asks every gateway before it waits for the next block. A gateway that hangs therefore delays each block by the client's patience.
- A hole is named one block at a time. The range that a gateway claims could be a liar's, and whoever accepted it would skip blocks that exist.
- Three things move money and are no deposit: a seizure, the reserve with which a freeze opens an account, and a rise of supply. Each has a type of its own. A payment to a marked address under rule version 1 reaches nobody, so only its sender hears of it.

**A webhook carries a run of entries, and not one.** Order means one request at a time for each account. The target's busiest payee gets 3,000 payments a second, and an endpoint 20 ms away would have taken 50.

**What waits is on disk.** Two other designs were reasoned about, and not built. With one cursor and a queue in memory, one failing account stops everybody once that queue is full.
With a cursor for each endpoint, an endpoint that was down fetches the chain again, but one failing account still stops its endpoint. Pebble was already among the modules, and a block's webhooks and its cursor are one synced batch.

**The file of accounts is checked before each block.** Reading it only at a start or on a signal would miss a customer who is listed, and then paid before the signal.
