# A stream went on without telling of a reorg that took its anchor away

marks-6, found by a model that tested e266838b and wrote none of the code.

**How it showed.** Its gateway had lost its base node, and sent 61 blocks and no `reorg`.

**Cause.** The gateway looked for missing statuses only up to the new mark's anchor, which the reorg had lowered to nothing.

**Fix.** It also looks up to the anchor of the last mark that it had whole, so the stream ends.

**Test.** `TestAStreamEndsIfItsGatewayMissesAReorgThatTookEveryAnchor`.
