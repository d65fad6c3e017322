# Links between peers: what a full mesh costs

## The problem

Any signer may have to reach any other, so 200 of them make 20,000 links, and they must all fit on one machine. A dead
link must be noticed in seconds and be back about a second after the network is. Strangers must not crowd out members.

Figures are from `go run ./bench/mesh -regions`: 206 processes on a 32-core virtual machine that had other work on it.

| | First version | Now |
|---|---|---|
| Idle, all nodes | 7.6 and 8.7 cores | 0.8 to 1.3 cores |
| Forming the mesh | 194 and 211 CPU-s, 6.7 and 7.7 s | 122 to 163 CPU-s, 4.5 to 7.0 s |
| Links lost while forming | 202 and 325 | 0 to 17 |
| Memory of a process | 43 MiB | 37 MiB |

After a 30 s partition into halves (`-partition 30s`, one run), all 10,603 lost links were back in 2.7 s, for 49 CPU-s.

## Pings

The first version pinged every link once a second each way, on a guess of 20 µs a message. It was about 200 µs: nearly
all of it is waking a sleeping process, not TLS. **A small message to each of 200 peers is not cheap**, whatever it is for.

Now a link that was in use is pinged after 2 s of silence, and dropped 3 s later. Other links are pinged at about 16 a
second for the node, so each one every second or two in a small mesh and every 13 s among 200. The price is that in a
large mesh an idle link may stay listed for 16 s after it was cut. A process that dies is noticed at once, by its reset.

Silence is counted in the node's own ticks, so one that was frozen or starved does not drop everyone when it wakes.

## Dialling

Both members dial, since either may be the one that can get through. At first both finished all three handshakes and the
lower key then threw one link away. Now it refuses the other's connections before TLS while its own are under way.
What is left has no single cause: in a profile TLS is 37% and system calls 31%.

TCP backs off for longer the longer a partition lasts, so a silent link is dropped and a fresh connection is tried every
half second. The first version paused for up to 0.8 s between rounds of those tries, and a test caught a link that took
2.08 s to come back. Without the pause, 2,000 simulated healings across the longest path (220 ms) took 1.04 to 1.34 s, of
which four round trips are the handshake.

## Strangers

A listener cannot tell who is calling until TLS has been paid for, and on one machine addresses tell nothing. So a
dialler first shows a pass that only it and the listener can compute. Members with a pass have a rate of their own;
all others share one, and a line in which the oldest makes way.

Gateways are strangers. A flood from a gateway's own address, or from very many, can keep it from making a new link,
though not take away one that it has had for longer. Naming it as a member cures that.

## Slow start

Under CUBIC, Linux sends a connection that has been idle back to slow start, and no socket option turns that off. Links
ask for BBR, which is exempt, except on loopback. The gain has not been measured: the test machine's kernel cannot delay
packets. Where BBR is not allowed, set `net.ipv4.tcp_slow_start_after_idle=0`.
