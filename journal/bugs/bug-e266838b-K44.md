# A producer that was still catching up won an election

- **Found by** a run at full size, and listed as K44.
- **How it showed:** it sealed nothing, and left a gap of 1.1 s.
- **Cause:** It declined only while it knew of a signed block that it lacked. The rules take in no certificate above the window, so the further behind it was, the less it knew. And it counted as settled once it had replayed a window of blocks.
- **Fix:** A winner says that it could lead only once it has followed a window of blocks as they were made.
- **Test:** `TestAWinnerAnswersOnlyIfItCouldLeadAtOnce`.
- **Left of K44:** a stranger who outbids a private network's producers still costs a hand-off with 2 s blocks, and a liar's lock on no block still costs a successor 375 ms.
