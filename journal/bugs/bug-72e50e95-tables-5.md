# A devnet vouched for a wrong clock

- **Found by** a model that tested the replicas and `notify`, and wrote none of them.
- **How it shows:** `notify add` lets a local devnet vouch for the clock that they share. If it is fast, a new holder's deposit gets the old ref. It was seen once, with no control.
- **Cause,** by reading: The command asks a local devnet for the time if no network is named.
- **Fix:** If the notifier has noted no gateways, the network that is asked must have the chain id in the folder's state. A folder that has none yet takes only a network that the environment names. Refusing those too would have broken the guide's way to change a holder before the first run.
- **Test:** `TestOnlyTheFoldersOwnNetworkIsAskedForTheTime`.

**Since then** [a proof of the present](../proof-of-the-present.md) has taken the clock's place.
