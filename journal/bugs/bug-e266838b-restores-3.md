# A restore replayed up to lost heads, and stayed there

**restores-3. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** On a network that was founded by hand, with one old segment and its spare given up, nodes stopped at the last anchor below the hole.

**Cause.** The first fix of backups-7 went by links only at block 0. On a short chain, a node that has skipped heads goes back for them, and replays what it can.

**Fix.** A node that is empty, or has not judged every anchor since its start, goes by links after 30 s, and until it has every anchored block.

**Tests.** `TestANodeThatStartsBelowLostHeadsGoesByLinksHoweverFarItReplays`.
