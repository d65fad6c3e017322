# Clocks that jump

**The problem.** One rule did two jobs. A block had to be dated an interval after its parent and at most 5 s ahead of a signer's clock,
which both kept dates true and kept blocks from coming too fast. When the voters' clocks were an hour ahead for six seconds, a few
blocks were dated an hour ahead, and no valid next block existed for an hour. The doctor said that blocks were flowing, since the tip was not old.

| Weighed | Why not |
|---|---|
| Let dates fall | History is searched by time, and statements divide by it. |
| Allow the parent's date plus an interval, whatever the clock says | Dates would stay an hour ahead for good, and a producer that hurried would push them further. |
| Allow a small rise in date, and pace only such blocks by elapsed time | Small rises leave the date behind the clock, and a producer could spend that on a burst of blocks with full rises. By reasoning, that doubles the rate. |
| Pace each block from when its parent was first heard of | A producer proposes each block early. Its child then counts from that moment, so two fit in an interval. |
| Pace each block from when its parent was signed | It adds the time to sign to every interval, in calm too. |
| **Separate rules for date and pace** | [Dates wait for real time](../docs/protocol/turns.md#dates-and-pace), 1 ms a block. Each signer keeps a running count of intervals by its elapsed time, with the same 5 s of allowance as before. |

**Measured** with `bench/clock-jump`, on four signers, two producers and a gateway as separate processes, one run each:

| Clocks ahead by, for 6 s | First block after they are right | Then | Dates are true again |
|---|---|---|---|
| An hour | 0.9 s | every 2.1 s | not waited for |
| 30 s | 1.2 s | every 2.1 s | after 31 s, and blocks come every 2.0 s again |

**What it costs.** The interval can no longer be checked from the chain alone; it rests on the signers who were there. A producer whose clock is
over 5 s behind both the signers' and the tip's date now loses its turn, as one that is ahead always did. While dates wait, a statement puts
every payment of that hour at its end, and `finality_lags` is late by as much. `future_tip` is raised all the while.
