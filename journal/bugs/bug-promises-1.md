# Payments stopped when the network forgot one connection of a link

**Found by** the outside check of commit 59b8f94, on real processes.

**How it showed.** With the bulk connections from gateways to producers forgotten, as by a firewall, no payment was confirmed for over a minute.
Blocks went on, empty.

**The cause.** A link is three TCP connections. Only the votes lane was pinged, and a link counted as alive if any lane was heard.

**The fix.** Each lane has its own keepalive, and one silent lane ends the link. A ping can wait behind megabytes on a slow link, so a node that keeps
getting bytes on a lane sends a pong unasked every few seconds.

**The test.** `TestALinkIsMadeAgainWhenTheNetworkForgetsOneOfItsConnections` and `TestALaneThatIsOnlySlowKeepsItsLink`.

**What it cost.** Three times as many routine pings: about 48 a second in a large mesh, sent three at a time. A link on which one lane gets nothing
through for 3 s after a ping is now dropped and made again. Older nodes take a ping on another lane for an offence, so the protocol's name is now
`quillway/2`.

**A flaw of that fix.** A few losses in a row on any one lane ended a link. In simulated time, four links of 220 ms with 9% loss were dropped 36 times in an
hour, and 64 times with 400 ms more delay. Before the fix they were never dropped. Now a silent lane has 15 round trips more while another is heard, and the
counts were 2 and 1. So a forgotten connection is noticed 3 s later on a path of 220 ms, and no later on a short one. The test is
`TestALaneThatLosesPacketsKeepsItsLinkWhileAnotherIsHeard`.

**A cost that remains.** A link that is far overloaded is dropped sooner than before. With 100 peers on 2 Mbit/s, offered twenty times that, there were about 200 drops
in two simulated minutes, where there had been 100. With 14 or 200 peers on 20 Mbit/s there were none.
