# The `reconcile` that `send` named looked at another currency

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** It said that the key could pay, and `send` still stopped.
- **Cause:** `send` takes the currency from the receiver, and printed the bare `--from`.
- **Fix:** `send` and `pocket hold` print `NAME@CODE`. `reconcile --csv` takes the currency from its file.
- **Test:** `reconcilingPesos`, in `TestAFirmsCommands`.
- **Cost:** None.
