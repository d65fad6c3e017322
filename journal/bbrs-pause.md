# BBR pauses a busy link every 10 s

**The problem.** In [the first run with 200 signers and quick blocks](where-the-time-goes.md), the busiest gateway's payments once reached the producer 300 ms late, all together, with no lost packet. `ss`, 16 times a second, then caught that link with a window of 4 packets for a quarter of a second, and 179 kB waiting.

That is BBR's probe of the round trip. Unless it has seen a new least round trip for 10 s, it lets only four packets be in flight, for 200 ms and a round trip. A link that is idle just then is excused, which is why [2 s blocks never met it](stripes-over-tcp.md). With quick blocks a far link always has something in flight.

## The question for two machines, written before the run

Loopback has no distance, and this kernel cannot delay packets. On a real link of 215 ms with packets of 1,500 bytes, how late does the pause make a gateway's payments and a signer's votes? Does starting BBR afresh remove that, and does it harm a link that is nearly full, or that loses packets?
