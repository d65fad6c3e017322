# Wallets that share an address

**The problem.** Most wallets come through a mobile carrier's address, which a gateway counts as one client. The drill `abuse` never played that: its honest
clients had a weight of 1,000. One phone that replayed a TLS hello left its carrier 8% of its payments. A thousand addresses with parked waits had every batch
refused, because each held less than one batch needs. And 120 idle addresses filled the shipped proxy, which cannot evict.

| Chosen | Why |
|---|---|
| Handshakes have their own queue, entered once a hello has been read | A hello takes several reads. Queueing each would have a newcomer draw lots several times. |
| An unfinished handshake is charged 50 ms, and P-384 and P-521 are not offered | Equal shares alone give a carrier a hundredth among 100 addresses. A replay can never finish. |
| Parked memory and connections that have asked nothing are counted apart, and give way down to half | Fixed halves would waste memory in calm. Counting parked bytes several times would make a carrier's streams lose to one attacker. |
| The proxy has no limits of its own, and more places than its gateways | Only a gateway can close one client's connection for another's. |

One gateway on two cores, with 150 payments a second from a carrier, each on a new TLS connection. Single runs on a busy machine, with a client that is not in this repository.

| Attack | The carrier's payments | Their p99 | Batches of 1,000 |
|---|---|---|---|
| None | 1,500 of 1,500 | 2.04 s | 5 of 5 |
| 1,500 hellos a second from inside the carrier | all | 2.09 s | all |
| 8,000 a second from inside | all, after 1,677 closed connections | **4.78 s** | all |
| 12,000 a second from 100 addresses | all | 2.19 s | all |
| The same from 1,000 addresses, with the wallets connected already | all | 2.30 s | all |
| Parked waits from 1,000 addresses; from inside | all | 2.19 s; 2.08 s | all |

A grown HTTP/2 connection took 64 KB and was charged 33. It now takes 36 KB and is charged 46; one that has made only a few requests takes 23 and is charged 33.

## The drill

At 1,000 transfers a second on five cores, each attack alone and without the proxy left the honest p99 at 2.02 to 2.08 s, and a newcomer's reads at 12 to 54 ms. Parked waits
from 1,000 addresses gave 2.50 s and 156 ms. At that size the scenes with all attacks together, and through the proxy, have not been measured since this change.
The test plays them all at small size, and passes on two cores. Two real bugs could have caused its earlier failure there: a drain closed a connection before its
first request, and a client's 5 s ran on while the gateway kept it waiting.

**What is not solved.** The first form of the scene with 1,000 addresses failed: its long headers made each connection count as three, which filled the drill's 2,000
connections, and the carrier's were closed. The attack now fills only the memory. A crowd that fills the connections still squeezes a carrier to one share, and so does
a crowd that keeps renewing its requests. [The operator's guide](../docs/operate/gateway.md) says how few addresses that takes.
