# Busy signers all but stopped serving blocks

**The problem.** With 200 signers on starved machines, 28 to 46 stayed up to 17 blocks behind for a minute after a partition. One block took up to 38 s to fetch.

A node paces replies by an estimate of its uplink, which falls whenever most probes are echoed 40 ms late. A signer that is short of processor time echoes late on any link. Each fall took up to three quarters off, down to 256 KiB/s, which is far less than the node's frames were already taking. Replies yield to frames by that estimate, so they got one slice in each 300 ms. The floor of 1.25 times the frames came back only after 15 s with no fall.

**The fix.** That floor now always holds. Frames that keep leaving prove that the link carries them. The estimate also has a metric, `quillway_peer_uplink_bytes_per_second`.

**The worry** was thin links, for which the estimate exists. There the floor can be above the link's real rate. But a late round still stops all replies until a timely one, so the harm stays bounded. These are single runs in simulated time, with one caller that asks for all it can get.

| Case | Before | After |
|---|---|---|
| 1 Gbit/s, frames of 2 MiB/s, and four signers that stop for every other 100 ms: replies, as a share of the frames | 0.006 | 0.178 |
| 5 Mbit/s, of which frames take 70%, 85% and 93%: the slowest frame | 286, 320 and 1,543 ms | 274, 306 and 1,418 ms |
| The same at 50 Mbit/s | 66, 328 and 1,107 ms | 66, 320 and 1,191 ms |

**What is left.** While most signers are starved, a node serves about a sixth of what its frames take, however wide its link. To do better it would have to tell a busy peer from a queue, for instance by a second probe on the lane for votes. This was not tried again with 200 signers.
