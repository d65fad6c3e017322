# BBR pauses a busy link every 10 s

**The problem.** In [the first run with 200 signers and quick blocks](where-the-time-goes.md), the busiest gateway's payments once reached the producer 300 ms late, all together, with no lost packet. `ss`, 16 times a second, then caught that link with a window of 4 packets for a quarter of a second, and 179 kB waiting.

That is BBR's probe of the round trip. Unless it has seen a new least round trip for 10 s, it lets only four packets be in flight, for 200 ms and a round trip. A link that is idle just then is excused, which is why [2 s blocks never met it](stripes-over-tcp.md). With quick blocks a far link always has something in flight.

## The question for two machines, written before the run

Loopback has no distance, and this kernel cannot delay packets. On a real link of 215 ms with packets of 1,500 bytes, how late does the pause make a gateway's payments and a signer's votes? Does starting BBR afresh remove that, and does it harm a link that is nearly full, or that loses packets?

## The choices

- **CUBIC** has no such pause. But it needs a setting of the kernel to keep an idle link's window, and [pays 400 ms at each hand-off](stripes-over-tcp.md) without it.
- **No option turns the probe off,** and falling silent to be excused from it would be the same pause.
- **Chosen: begin BBR afresh every 3 s,** by asking for Reno and then for BBR again, unless writes are waiting or a loss is being made good. The 10 s then start again, and the window stays. It costs four system calls on the next write. A full link is left to BBR, since there the probe has a queue to drain.

## Measured

`bench/farlink -first 6`, old and new at the same time on two pairs of virtual machines, 215 ms apart, with packets of 1,500 bytes. These are the ms by which one parcel in 100 was late, and the latest, in one run of 40 s each.

| The link | A gateway's 11 Mbit/s: old | New | A signer's votes: old | New |
|---|---|---|---|---|
| Has room | 253, 425 | **4, 65** | 85, 166 | **4, 12** |
| Capped at 14 Mbit/s | 533, 646 | **5, 73** | 245, 348 | **2, 6** |
| Capped at 11 Mbit/s, and only just enough | 1,313, 1,688 | **8, 63** | 950, 1,202 | **6, 14** |
| Loses one packet in 1,000 | 371, 511 | 221, 445 | 116, 263 | 182, 267 |

A lost packet still costs a round trip, which is the last row. A new link's first burst is still 420 ms late. A link that is offered far more than it can carry was not measured. The change deleted nothing.
