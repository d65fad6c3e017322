# Fetching a block from peers that may hang

**The problem.** The rules of turns assume that a block can be fetched in time, and one producer could make that false. A node waited for a
peer about as long as large answers had lately taken. So a producer served one small block slowly, and then sat on the next. On real
processes wallets' p99 was 17 s, and 75 s when it padded that block with 50,000 transfers. Peers were also picked by head count and by
nearness, and the lightest 30% of the weight are 137 of 200 signers.

**The choice.** No wait is learnt. A block is fetched in runs of 1,024 transfers, so one short wait suits a block of any size. After
that wait another peer is asked too, drawn by weight. [The protocol](../docs/protocol/blocks.md#fetching-a-block) has the rules. One routine, `ask`, serves heads,
runs and the pieces of snapshots.

| Option | Why not |
|---|---|
| Whole blocks, with a fixed wait that follows from their size | The producer chooses the size, and so the wait. A short wait has several peers each send 32 MB. |
| Runs, and another call for every run that is overdue | On a slow link every run is overdue, and the copies slow it further. Two tests fail when the ration of copies is taken out. |
| Put peers that lacked or hung at the back, as before | A producer can have every honest signer lack a block for a moment. Liars and strangers then come first. So memory and nearness now choose only who is asked first. |
| Start the wait again whenever a failed peer is replaced | Liars could each fail just inside the wait, one after another. Only a draw by weight starts it again. |

None of these was built. The ration was mended once: at first only deliveries earned copies, and one fetch in 40 took 5.2 s. A copy that overtakes an earlier call
now earns another, since it shows that the link is not what is slow.

**Measured in simulated time,** by `TestLightSignersCannotHoldUpABlock`. The producer and 137 near signers lie, and the 63 honest signers are 80 ms away.

| The liars | 10,000 transfers | 200,000 |
|---|---|---|
| hang | median 0.5 to 0.7 s; slowest of 240, 2.0 s | median 0.8 to 0.9 s |
| trickle, deny or falsify | median 0.4 s at most | 0.8 s at most |

On a link that is too slow for the wait, 1.3 to 1.6 copies of the block arrive.

**On real processes,** one run each, on five cores of a busy machine. In the drill `slow-serving-producer`, with 8 signers in five regions and 5,000 transfers a second, p99 was
4.1 s with the slow lesson, 4.2 s with 50,000 transfers of padding, and 4.5 s with 30% of the weight and a listed gateway helping. The attacker had only one
block in each. With 200,000 transfers of padding, 4 signers and 2,000 a second, it was 4.0 s.

**What it costs.** The package grew, by about 280 lines. A peer must read and hash a whole block to serve one run, so replay is slower where blocks are large or peers hang:

| One run each, four servers in one process | Before | After |
|---|---|---|
| `BenchmarkReplay`: 100 blocks of 10,000 | 0.87 s | 0.90 s |
| The same, with four more peers that hang or lie | 1.1 s | 1.9 s |
| `BenchmarkLargeBlocks`: 10 blocks of 200,000 | 2.6 s | 4.0 s |
| The same, with those peers | 2.6 s | 4.7 s |

**Snapshots.** A node used to hear the five quickest peers, so ten near ones could say "none" for ever. It now asks everyone, waits for 60% of the weight, and takes the
offer with most weight behind it. A false offer costs 27 s, so one that only strangers make is ignored, and one that would merely save time needs a third of the weight.

**What the table of bounds found.** Writing [it](../docs/reference/bounds.md) showed four costs that a peer could choose. They were found by reading, and were not played as attacks.

- A status with an old tip made the rules' goroutine look up that height, which can mean scanning a file. That is now done elsewhere, 50 times a second at most.
- A signer could have a node that was coming back spend a pairing on every answer. It now gets one in 4 s.
- Strangers' false heads were checked as fast as they came, outside the strangers' share. The next peer is now asked only after the fixed wait.
- A link could still queue 249 MiB of replies, and hold 1 MiB of requests. That is now 49 MiB and 16 KiB.

**Wrong guesses.** An empty block has no runs, so the liars that held back empty blocks stopped holding anything back; they now add a transfer of their own. The first drill
served its lesson and padded its second block, but at the peak the lesson alone cost the attacker its turn. And with the drill `intruders`' 428 strangers in the load's own
process, the load ran 29 s late while blocks came on time. They now have a process of their own, and p99 was 2.1 s at 2,000 a second with no reads.
