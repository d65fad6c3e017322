# One item that was no string had a whole batch refused

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** A batch of two good transfers and the number 7 got one `malformed` for all.

**Cause.** The list was decoded as strings. The bound on its length also counted commas inside strings.

**Fix.** Each item is decoded by itself, and only commas between values count.

**Test.** `TestAnItemThatIsNoTransferCostsABatchNoOtherResult`.

**Cost.** None for a plain batch, which takes another path.
