# The advised `--separate-refs` paid a row again that no error had named

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** Another account had signed two of a file's refs. The first was another payment, so the user added the flag.
- **Cause:** The check stopped at the first such ref, and the flag passes all.
- **Fix:** The error names every such row, of every account and network.
- **Test:** `TestEveryRowThatAnotherAccountHasSignedIsNamed`.
- **Cost:** A line for each such row.
