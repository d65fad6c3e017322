# An audit that is a second opinion

An audit that calls the nodes' code agrees with their bugs. This one was written from the promises and
docs/formats.md without reading the nodes' rules, sortition, finality or accounts, and a test keeps it
from importing them. That also tests the documents: the ranking matched the nodes' on the first run. The
state root did not, because it was written before its section was, on the guess that a missing subtree
hashes like one of empty accounts. It is 32 zero bytes. The document's example is now a test.

**Histories are read in any order.** Ten million transfers come with 40 million reads, too many to sort
by client and time. But a client saw an older state exactly if it was shown some height before it sent a
request that was answered with a lower one. Two times for each client and height decide that: when it was
first shown, and when it last asked. So lines are parsed on every core and forgotten. This needs the
load to note the time of sending before it reads the token, and the time of the reply after it keeps it.

**Finality is judged without clocks.** Comparing the time of a `final` with base blocks' times would need
synchronised machines and honest timestamps. A status names its base tip, so it can be judged on that very
fork, orphaned or not. Lookups and events name none, so the load follows each with a status that may not
say less.

**The chain is read before the histories,** keeping each transfer's height and each account's past, so
that every read is compared with the replay at its own height, not only at the end.

## What it costs

On a shared 32-core machine with other work running. `BenchmarkReplay`, 10 million transfers among 3
million of 40 million accounts: 56 s, and 6.6 GB at the peak. That leaves out signatures and the
histories, which use all cores. A whole audit of 764,450 transfers and 258,000 reads over 3 million
accounts took 13 s.

## An hour in bounded memory

[An hour's audit](an-hour-of-a-country.md) filled 32 GiB. Its 200 million accounts take 13 GiB, and the rest was maps of 110 million transfers' places and of accounts' past balances.

| Option | Verdict |
|---|---|
| Tighter tables in memory | Not built. By calculation they fit an hour, and not two. |
| Read the histories beside the chain, and forget both | Not built. Histories are in no order, and a rejected transfer must be looked for in the whole chain. |
| Pebble | Not tried. The records have one size, are never changed and need not survive a crash, so little of it would be used. |
| **Sorted runs in temporary files** | **Built.** The newest four million records of each kind stay in maps, so a short audit touches no disk. |

No check is weaker: each transfer is still looked for in the whole chain before it. A failed write ends the audit with what it had found. A failed read voids the report, since it would show as lost transfers.
What still grows in memory is a key for each page of 128 records, which is 40 MB an hour, and the heads and clients' sightings, which go by blocks.

`BenchmarkAnHour` replays 109.8 million transfers among 200 million accounts, and then finds each again. One run on four busy cores took 22 minutes, without signatures or JSON:

| After each ten minutes of the chain, MiB | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Live | 13,664 | 13,759 | 13,736 | 13,799 | 13,757 | 13,814 |
| From the system | 16,516 | 16,557 | 16,643 | 16,643 | 16,691 | 16,723 |

A whole audit of [a real network](pacing-the-bucket.md#at-full-size) with as many accounts and 15 million transfers took 125 s on 32 cores, and 16.7 GiB.
**Not shown:** a whole audit of a real hour, or one whose files do not fit in the page cache. Each look-up would then read the disk.
