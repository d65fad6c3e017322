# `order sign` signed an exchange of 20 blocks

- **Found by** a model that tested currencies and pockets, and wrote none of them.
- **How it showed:** It signed with 19 blocks left, against a promise of 15.
- **Cause:** The check allowed five blocks for a gateway that is behind.
- **Fix:** Go and TypeScript wait out those five blocks, and then demand at most 15.
- **Test:** `TestCheckTradePassesNoExchangeWhileItHasOverFifteenBlocksLeft`, and accounts.test.ts.
- **Cost:** Up to five blocks' wait for a party whose gateway is behind.
