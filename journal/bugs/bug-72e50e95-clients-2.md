# One lost payment stranded all later ones, if deadlines were short

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** With calls of 3 s, 13 payments stayed pending behind one that no gateway had.
- **Cause:** Open transfers were sent again only after a whole wait of 4 s.
- **Fix:** After a call that ends pending, the next one sends the open transfers first.
- **Test:** `TestALostTransferIsSentAgainThoughEveryDeadlineIsShort`.
- **Cost:** Two more requests after a timeout.
