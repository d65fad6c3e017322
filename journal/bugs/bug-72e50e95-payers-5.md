# A new export under the old name left a regular customer unpaid

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** It said "2 paid", though a paid row had left the file.
- **Cause:** The fix of commands-8 missed a row that had left if that had a ref of its own.
- **Fix:** The signed refs of the payout's roster count too.
- **Test:** `TestANewExportMustBeNamedThoughTheRowsThatLeftHadRefs`.
- **Cost:** A payout of an earlier release has no roster, so it needs `--ref` if the account has paid any other ref. The error gives its name.
