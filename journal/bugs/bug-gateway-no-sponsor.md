# A gateway that reached no listed gateway stayed ready, and kept its wallets waiting

**Found by** a tester of the core, on real processes.

**How it showed.** A gateway that is not listed was cut from the listed ones for 30 s, and from nobody else. It passed `/readyz`, and its waits ended as `pending` with no reason, while payments through the others took under a second.

**Cause.** Such a gateway sends its transfers through a listed one. But it judged whether it was cut off by the producer's heartbeats, the blocks and the signers, which all still came.

**Fix.** It is now `cut_off` while it has no link to a listed gateway, its transfers are overdue, and a block of the last 10 s has brought other transfers.

Without such a block it stays ready. Every listed gateway may then be down, so no other gateway would do better. And a gateway that is cut off refuses reads with no token, which operators need in order to list a new one.

**Test.** `TestAGatewayThatReachesNoListedOneIsCutOffOnlyWhileOthersPay`.

**A flaw of that fix.** A tester paused such a gateway for 7 s. As it woke it had no links, old transfers, and a recent block from before the pause. It called itself cut off for 0.1 s, and so [did not wait for the signers](bug-gateway-paused-answered-at-once.md).
A block now counts only if it comes 2 s or more after the sponsor was lost: `TestAGatewayThatWakesGetsTimeToReachASponsor`.

**Cost.** That gateway refuses reads with no token while it is cut off, as any other does. On a network where nobody else pays, its wallets still wait until they try another gateway, as the shipped clients do after 4 s.
