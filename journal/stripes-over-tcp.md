# Stripes over real TCP

## The question, written before any machine was borrowed

Every figure for stripes comes from links with no congestion control: the simulated network, or loopback with delays added above the socket.
A real link between two far signers carries one parcel, of 1 to 50 KB, and then nothing until the next stripe. Does the parcel that the votes wait for
arrive in half a round trip, or has the link's window shrunk, so that it takes up to two round trips more? Links ask for BBR, which should keep the window.

One machine cannot answer, since its kernel has no `netem` to delay packets below TCP. Two machines 200 ms apart can.

## The answer

`bench/farlink` ran twice between two virtual machines of two cores, with Linux 7.3, packets of 1,500 bytes, and 200 ms added below TCP. No packet was dropped on purpose.
It sends what the heaviest of 200 signers sends on one link. The table gives how late a parcel was, beyond the link's own delay, as median / worst in ms. CUBIC, and the two rows after the first backlog, ran once.

| Traffic | BBR, first run | BBR, second run | CUBIC |
|---|---|---|---|
| 5,000 a second: 10 KB every 500 ms | 38 / 51 | 36 / 209 | 1 / 2 |
| A step from there to 60,000: 12 KB every 50 ms | 11 / 126 | 10 / 120 | 1 / 150 |
| A step from there to 250,000: 50 KB every 50 ms | 15 / 146 | 15 / 25 | 1 / 51 |
| 60,000 again, after 16 s of empty blocks | 9 / 12 | 10 / 11 | 0 / 251 |
| A link's first backlog: 150 KB at once | 435 / 522 | 422 / 510 | 394 / 583 |
| 5,000 a second after that | | 6 / 8 | 0 / 1 |
| Its second backlog, after 8 s of empty blocks | | 73 / 104 | 404 / 586 |

**Idle links keep their windows under BBR,** as we hoped, and do not under CUBIC. We had not foreseen two things:

- **BBR paces a link that has never been busy at 1.5 Mbit/s.** So the heaviest signers' parcels take 36 ms more on the farthest links at the peak. Most signers' parcels are a quarter of that size.
- **A link's first burst is two round trips late under either.** 150 KB is the heaviest signer's share of 37,000 transfers, which is over 7 s of the peak. The trees' links had the same slow start.

We kept BBR, since hand-offs set the p99 through faults, and CUBIC pays 400 ms at each. Sending 150 KB on each new link would remove both costs. We did not build that: it is 30 MB from each of 200 signers, just when a whole network is starting. With quick blocks, [producers now do so](hand-offs-that-breed.md#five-causes).
