# Signers that had all lost their data waited 5 s for each old anchor

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** In the outside check (seed 460), all four signers lost `data` at once. Blocks resumed after 10.6 s, where 8 s is promised. Every
other node had itself started from a snapshot, and skipped the oldest heads. In simulated time the same start took 20 s and 35 s with more anchors. With
an anchor just below the peer's first head, the node had not caught up after 15 minutes.

**The cause.** With every signer empty, no snapshot has a third of the weight behind it. So a node on a short chain goes back to heads
([finality-5](bug-finality-5.md)), and takes any offer only if nobody gives those. That went wrong in two ways:

- The tracker waited `headsTimeout` anew for each anchor. It stopped skipping at the first anchor whose heads it could get, though no peer need have
  the head of the anchor before, which a snapshot then needs.
- The node then had one try of any offer. Going back a few anchors, to below the snapshot or to a mandate, counted as that try. So it began again.

Neither the rests of peers nor the limit on searches for blocks had a part in it.

**The fix.** Once a valid anchor's heads are overdue and its link is used, the later deep anchors are judged by their links too, as at a start. And a
try that only goes back for heads is not over.

**The test.** `TestSignersThatAllLostTheirDataWaitOnlyOnceForHeadsThatNobodyHas` fails without either half. `TestARetraceWaitsOnlyOnceForHeadsThatDoNotCome` has the tracker's.

**What it cost.** Nothing that was measured. One wait of 5 s remains: it keeps a lone false offer from coming before heads that peers do have.
Seed 460 met that wait again on real processes, and blocks resumed after 5.6 s.

A liar could still hold such a node. That has [a page of its own](bug-finality-false-offer-holds-empty-signers.md).
