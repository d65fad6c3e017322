# A damaged balances.bin gave `not_found`

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** After one flipped bit, a gateway answered `not_found` for an opening balance that the genesis has.
- **Cause:** The code was chosen on purpose, since clients ask again for ever after a plain `unavailable`.
- **Fix:** The answer is `unavailable`, and names block 0 as the hole. Both clients count that as a gateway's last word, so they still end with `ErrNoOpening` if all say so. The gateway logs the damage.
- **Test:** `TestAnOpeningBalanceIsNotFoundOnlyIfTheGenesisLacksTheAccount`, which replaces a test that demanded the bug, and `TestGatewaysThatLackTheGenesissBalancesAreNotWaitedForWithoutEnd`.
- **Cost:** If no gateway has the file, an earlier client's `Incoming` waits for one, where it used to end with an error.
