# Snapshots of a country

**The problem.** With 200 million accounts and 30,000 transfers a second, a snapshot is due every 128 s. By calculation, three things missed:

- It was paced at 48 MiB/s, counting keys that it did not write, and so took 190 s.
- Each of the two snapshots had its own 6.4 GB of keys: 15.2 GB in all, against a target of 10. Each new one also read all its keys back.
- A fetch was 9.6 GB and began again whenever its snapshot was replaced. At 100 Mbit/s it needed 13 minutes, and had under four.

## The files

| Option | Verdict |
|---|---|
| One file named `keys`, in a new format | Not built. It needs a migration, and gains nothing over the next. |
| `H.keys` as a hard link to the last snapshot's | **Built.** Every file reads as before, so there is no migration: an old folder has one file of keys after its next snapshot. |
| Keeping two copies | 15.2 GB |

One copy means that one bad sector would cost both snapshots. So each snapshot that a node takes also saves 2 MiB of parity, from which a start rebuilds the keys of any one piece.
Each also compares 64 pieces' keys with memory, by turns. **What is given up:** damage to the keys of two pieces at once, or the loss of the whole file, used to cost
a replay from the older snapshot. It now costs a fetch from peers, of the balances and of the keys that are damaged.

**Why the old strength was not restored.** Keys do not compress, so to outlive the loss of their file a node needs all 6.4 GB again, which misses the target by half. More parity would mend a few more pieces,
and still not the file. Such damage costs a fetch and no block that the node had saved: `TestDamageBeyondTheParityCostsAFetchAndNoSavedBlock`.

An install appends to the shared file too, since a signer with a full disk has no room for a second. But retired signers can sign a state with other keys, and an anchor can overrule an
install at its last moment. So an install that would change a shared key stops, and begins again in a file of its own.

## The fetch

| Option | Verdict |
|---|---|
| Keep the keys, and fetch all the balances of a newer snapshot | Not enough. They are 1.2 to 1.8 GB, or 96 to 144 s at 100 Mbit/s, and each try has 128 s. |
| Peers keep a snapshot while somebody fetches it | Not built. Strangers get a say in a signer's disk, and the node must then replay all that it missed, at 4.9 MB a second. |
| Keep pieces of many heights, and bring each forward by the blocks since | Not built. It needs 620 MB of blocks for each period, and a second way to execute them. |
| Peers send the difference between their two snapshots | **Built.** At most 4% of the accounts change in a period, which is 70 MB. |

A request carries a digest of whatever the disk holds of the piece: from an earlier fetch, the node's own snapshot, a damaged one or the balances file. The peer leaves out only what matches.
So there is no record of progress to keep safe, damage costs only a longer reply, and a piece that then fails its check is always the peer's lie.

**Wrong guesses.** The first version cancelled its calls when it moved on. The replies came all the same, and on a link of 1 Mbit/s they took most of each period, so that the test never ended.
It now waits for them. Second copies were the next surprise: below about 200 Mbit/s every piece is overdue, and each good answer paid for half a copy. Pieces now pay for a twentieth.

**Where it ends.** The pieces on their way, up to 40 MB, must arrive well within a period, or the node misses the difference and fetches its balances again. With two peers, 1 Mbit/s and a period of 60 s,
it carried 2.3 to 2.6 times the snapshot in three runs of nine, and had not finished after ten minutes in the others. Such a link could not follow the chain at peak anyway.

**New blocks took the link too.** On real processes, a node that was fetching still received every new block's stripes. With many signers those are two copies, or 78 of 100 Mbit/s.
A node in a fetch of over 20 s now says that it is far behind, and is sent none. That also ends a false alarm of a lost quorum. After two minutes, another alarm still says that no peer has given a snapshot.

## Measured

[The run at full size](later-measurements.md#two-hundred-million-accounts) was single and not audited, and the old code was not run at that size. Its four nodes shared one virtual disk, whose host may cache it.
Only the victim's downlink was capped. All traffic fell on 46 of the 3,052 pieces, which flatters the state root and replay. The crash came at a later snapshot; one during a network's first replays about 80 s more.

**A slow link** was played in proportion: 32 million accounts, 12,000 a second, 40 Mbit/s, and blocks of 40 ms, so that a snapshot came every 50 s. The signer had its snapshot after 406 s, in which peers made six newer ones.
In the next three minutes its lag fell from 1,525 blocks to 538. But it had not been seen at the tip when the run was stopped, at 790 s. There were [four causes](slow-links.md), since mended.

**Founding** parses on every core, where decoding the address is 3 of a row's 4 µs. Twenty million rows took 35 s on three busy cores, which would be 133 s for 200 million on eight.
The one run at that size did not bear this out: it was stopped after 260 s, on a busy host. That time included making the CSV, and it is not known how far founding had got.
The same code was later timed alone, on 8 quiet cores: `quillway genesis` took 144, 108 and 101 s for a CSV of 14.4 GB, which was in the page cache. The first run's writing was slow.
So nothing was changed. Parsing is 85% of the processor time, and a decoder of our own could save most of that, but the thread that cuts the rows would soon be the limit.

**Growth,** by `BenchmarkScale` on 8 cores, one run each:

| Accounts | Memory | Deriving, hashing and indexing | Packing a snapshot, on one core | Its balances |
|---|---|---|---|---|
| 100 million | 6.0 GiB | 3.3 s | 1.9 s | 0.6 GB |
| 200 million | 12.0 GiB | 6.9 s | 4.0 s | 1.2 GB |
| 400 million | 23.9 GiB | 20.3 s | 7.6 s | 2.4 GB |
| A billion | 59.6 GiB | 52.7 s | 18.7 s | 6.0 GB |

Memory and packing grow as the accounts do. The time to assemble each account rises by half between 200 and 400 million, and is then flat. By calculation a billion would need 44 GB of snapshots and five minutes at 1 Gbit/s.
A snapshot would take 72 s of its 128, but the first would take eight minutes.

## An hour, with few accounts

One signer, one producer and two gateways of 268ab8ca ran at 30,000 transfers a second for 61 minutes, with 4 million accounts, on four cores of a busy machine. The run was not audited.
Its disk held only 25 GB, so the two buckets shared their files and old Parquet files were blanked, and it was stopped when even that was full. Its p99 was 4.3 s.

| Most memory in five minutes, MiB | At first | At 30 minutes | In the last quarter |
|---|---|---|---|
| Signer | 687 | 884 | 779 to 854 |
| Producer | 723 | 895 | 855 to 904 |
| Gateways | 1,435 to 1,449 | 1,423 to 1,516 | 1,423 to 1,678 |

**That is nearly flat, but not quite.** Heap profiles name two things that grew. Chunks that the signer had rebuilt from stripes took 50, 81, 115, 128, 125 and 137 MB at each ten minutes. That levels off, and [a cache held them](an-hour-of-a-country.md#what-had-grown).
A gateway's tables for the archive's indexes grew by 55 MB in 50 minutes. Neither depends on the number of accounts.
