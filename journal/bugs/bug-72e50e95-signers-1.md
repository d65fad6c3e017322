# Open below rule version 4: with no fault, a client with no token hears `final`, and then `anchored` from another gateway

- **Found by** a model that tested the signers and their clocks, and wrote none of them.
- **How it showed:** It asked four gateways in turn. On btcd that showed within a few base blocks, and on the simulator it lasted for up to 25 ms.
- **Cause:** A gateway says `final` as soon as it has read the base block. The others hold their answers only once over 30% of the weight has read it too.
- **Fix:** None was built. The token prevents it, and the Go and TypeScript clients send theirs.
- **Test:** `make open-bugs BUG=signers-1`.
- **Cost:** None.

A fix would have each gateway hold a higher status back until a quorum has read its base block. Then nothing could become `final` while the signers are down, though the base chain shows it. Nor would it hold beside liars: that quorum and the one that another gateway asks may share only 10% of honest weight, which [looks like a liar](bug-72e50e95-statuses-1.md). Signers would have to prove their word with base headers, which needs a new frame.

**Closed under rule version 4.** [Statuses now come from the signed chain](../signed-status.md). The script holds there.
