# A signer that filled while no anchor landed never dropped a block

- **Found by** a model that tested the core, and wrote none of it.
- **How it showed:** The base chain came back, and every block became final and was archived. The signer stayed full, so with another one down nobody could pay.
- **Cause:** The first anchor named a block above its tip. A node calls nothing final by such an anchor, and it had no room to fetch that block.
- **Fix:** A signer that lacks room may drop blocks once it has traced a final anchor down to its tip. It still waits for the keepers, and shows no higher final height. Following the anchors until one is final would have spent six base intervals of blocks from its reserve.
- **Test:** `TestAFullSignerMayDropBlocksThatAreFinalByAnAnchorAboveItsTip`.
- **Cost:** None. A signer that is over `trace_blocks` behind that anchor traces nothing, and still needs a snapshot.
