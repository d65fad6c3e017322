# With rounds, overlapping calls with short deadlines stopped paying

- **Found by** a model that tested the fixes of the wallets, and wrote none of them.
- **How it showed:** With blocks of 2 s and deadlines of 3 or 4 s, 2 to 29 of 80 orders were paid.
- **Cause:** A round outlasted its calls, and the next head waited behind payments that nobody sent.
- **Fix:** That of [clients-2](bug-72e50e95-clients-2.md). Now 75 to 80 are paid, and the rest go with the next payment.
- **Test:** `TestALostTransferIsSentAgainThoughEveryDeadlineIsShort`.
- **Cost:** Nearly all such calls still end `pending`, since [a round](rounds.md#cost) takes two or three blocks.
