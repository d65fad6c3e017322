# After two refoundings an old store vouched for newer nonces

**How it showed.** A network below rule version 4 confirmed three of a wallet's payments, and was refounded without the last two. On the second network the wallet paid two refs, which took those nonces. After a second refounding it had lost its book. It did not stop, and paid both refs again.

**The cause.** The store's checkpoint said that it accounts for every nonce below 3, and the third network opened at nonce 3. But that word was about the first network. By reading, the same checkpoint made a payment that was given up pass for paid, and an old copy of the book always led here. A lost one did since [a wallet knows its store by the last transfer](rows-unheard-at-a-refounding.md#what-is-left).

**The fix.** In Go and TypeScript, a store from before the earlier network vouches for no nonce if the account has used refs and the book lacks some of that network's transfers. The wallet stops, to be reconciled. With a whole book it goes on as before.

**Test.** `TestAfterTwoRefoundingsAnOldStoreDoesNotVouchForWhatTheBookLacks`, with both wallets.
