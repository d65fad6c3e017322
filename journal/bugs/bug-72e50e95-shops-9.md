# On a refounded network, replicas paid a paid ref again

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** With the same database and key, one ref of 5000 paid 10000.
- **Cause:** Accounts are kept by chain, and `Open` made an empty one in silence.
- **Fix:** `Open` refuses a new account whose address has orders on another network, and names two statements. One carries the decided orders over, and the other begins afresh. Carrying them over unasked would confirm orders that only a test network had paid. A devnet is exempt, as it is in the commands.
- **Test:** `TestRefsThatWerePaidOnAnEarlierNetworkAreNotPaidAgain`.
- **Cost:** One statement by hand for each such account.
