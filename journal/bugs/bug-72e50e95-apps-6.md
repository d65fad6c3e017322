# After a refounding, a repeated `send` with no `--ref` paid again

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** It gave up waiting as the chain stopped, and said to run it again. On the new network that made a second payment.
- **Cause:** Unfinished runs were looked for only in the present network's folder.
- **Fix:** Before it signs, it looks in the account's folders of other networks too, and stops if an unfinished equal payment was signed there. So does `pocket hold`.
- **Test:** `TestNothingIsPaidAgainUnaskedOnARefoundedNetwork`.
- **Cost:** That very payment needs a `--ref` from then on.
