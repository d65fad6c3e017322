# Sharing between nodes

**The problem.** Every queue between nodes took turns by key, and keys cost nothing. A gateway was one more stranger. Two outside
attacks showed it; these are single runs on a shared, busy machine, before and after 25d3b61 and 1c65dc7.

| Attack | c750059 | Now |
|---|---|---|
| 84 keys send a producer on two cores junk that it checks and cannot keep; 500 honest transfers a second | p99 37 s; 2,957 of 15,004 never confirmed | p99 2.07 s; all confirmed |
| 32 keys ask for all heads, for 70 s; a gateway restarts | ready after 64 s | ready in under a second |
| One key does so | 0.5 cores of a signer | 0.26 |

[The protocol](../docs/protocol/floods.md#who-is-served-first) has the shares. Three choices lie behind them.

**Strangers pay for time, in one place.** The other way was a price for each kind of frame. A message of 300 bytes can cost four pairings,
and the next kind that someone adds would be free. So the mesh times whatever its handler does for a stranger, and later strangers wait that out.
The price is a rule for handlers: a stranger's work is done before they return. It also means that a busy node charges strangers more, which
is the right way round. Members are not timed. Their frames wait behind the node's own fsyncs, and charging a producer for those would slow blocks.

**Whoever has cost least goes next,** in place of taking turns. Turns are fair in requests, and one request can cost a thousand times another.

**The last eighth is kept, and nothing is evicted.** A block is streamed as it is filled, so room given away cannot be taken back, and serving listed
gateways first is not enough: whoever sends early fills it. Fixed equal parts would leave four fifths of a block empty when one gateway of five has a payout.
The same rule serves the pool and each outbox.

**What the backlog rule added.** A listed gateway's complaint ends a turn, so any way to make an honest producer leave its transfer out is a way
to oust one. Thinking as that attacker found three, each now a test: send the same transfer through a stranger first; send rivals that way; or fill a nonce
with rivals that cannot execute, through another listed gateway. Such entries now become the listed gateway's, or give way.

**Smaller holes of the same kind.** One lying signer could spend all the producer's repairs. Strangers could outnumber the producer in the room
for early chunks. A trace from the tip read all history from the queue meant for hand-offs. Bought keys could convict themselves until there was no room for evidence.

**The drill** `intruders`, once, at 1,000 transfers a second on the same busy machine: p99 2.0 to 2.1 s with a listed gateway's key, and 3.2 s with all the
strangers' attacks begun in one instant, when the load in the same process ran 0.5 s late. The strangers now arrive over three seconds.

**Left open.** Unlisted gateways take turns by key at a producer's checks, and their part of the pool is first come, first served. A hostile listed
gateway can use another as its detour, and so has as much of that one's share as 64 clients would.
