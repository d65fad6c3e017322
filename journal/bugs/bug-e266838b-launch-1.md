# With quick blocks the shipped alerts paged on a healthy network

launch-1, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `QuillwayTransfersWaiting` fired at a mean wait of 0.5 s.

**Cause.** Its limit was three intervals, and votes across the world take longer than three of 50 ms.

**Fix.** The limit is 1.5 s and 2.25 intervals. That is the same 6 s with 2 s blocks, and 1.6 s with quick ones.

**Test.** A case with 50 ms blocks in `deploy/alerts_test.yml`.
