# `cancel --all` missed a waiting row whose number another machine had taken

- **Found by** a model that attacked the fixes to payouts and wrote none of the code (tenders-1).
- **How it showed:** It said "0 of 0", and the merged file then paid the row.
- **Cause:** Only signed rows were checked for a lost number.
- **Fix:** The waiting rows are checked with them, in canceldisplaced.go.
- **Test:** `TestCancelAllCountsEqualAndWaitingRows`.
