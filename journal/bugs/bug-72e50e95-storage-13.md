# An empty node on a narrow link never got a snapshot

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** At 3 Mbit/s and with 16 signers, the link carried 45 MB in two minutes, and a snapshot of 2.5 MB never came.
- **Cause:** Another peer was asked every 2 s. The copies shared the link, and the round's limit allowed for one. Then all were thrown away.
- **Fix:** For any answer of 256 KiB or more, so for heads and links too, the limit counts the copies that are on their way. After the first three, further copies are asked for ever more seldom, until even the slowest link keeps up. The first three stay quick, since they are the defence against a peer that hangs.
- **Test:** `TestAHugeAnswerComesOverANarrowLinkHoweverManyPeersHaveIt`.
- **Cost:** If the first four peers that are drawn all hang, later draws come later. A narrow link still carries several copies of the first answer.
