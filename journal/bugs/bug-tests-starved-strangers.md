# The drill `intruders` gave up waiting for its own strangers

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Built with the race detector, and played on three saturated cores, the drill gave up waiting for "a node to answer each attack". The chain was well throughout.

**Cause.** It is no bug of the nodes. The strangers run at a low priority on purpose, so that they cannot take the nodes' processor time, and on saturated cores they get little. The scene follows the load: on four cores, without
the race detector, it took 27 s alone and 82 s beside other tests. A wait may last 210 s.

**Fix.** None. CI does not play this drill with the race detector, and a higher priority would make the drill measure the machine.
