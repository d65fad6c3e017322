# A new export under the old name left a regular customer unpaid

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** Tuesday's row was taken for Monday's.
- **Cause:** The name was a guess, and rows that had left the file were ignored.
- **Fix:** If the name is a guess and a signed row has left, the command asks for `--ref`.
- **Test:** `TestANewExportUnderTheOldNameMustBeNamed`.
- **Cost:** More runs need `--ref`.
