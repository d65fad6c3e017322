# Signers that had all lost their data waited 5 s for each old anchor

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

## What is still open

A liar that outweighs the honest peers with a snapshot can offer one at a recent height whose heads they all skipped. `jump` tries the heaviest offer first,
and going back for its heads ends the jump, so the honest offer is never tried. With 18% of the weight, a liar held a node for all of 10 simulated minutes, before
this fix and after it. `TestOneFalseOfferCannotHoldSignersThatAllLostTheirData` shows it, and is expected to fail.

No fix has been tried. One must remember which offer sent the node back in vain, and must not pass over an honest one for good after a short outage.
