# A full signer's doctor blamed finality, and no longer named the dead keeper

- **Found by** a model that tested the core, and wrote none of it.
- **How it showed:** Some time after the signer had stopped following, its doctor said that blocks were not becoming final. They were.
- **Cause:** Its own final height stood still, since it was behind the anchors.
- **Fix:** A node that is behind the anchors does not blame finality for its disk.
- **Test:** `TestAFullSignerDoesNotBlameFinalityForTheAnchorsThatItIsBehind`.
- **Cost:** If finality does stall then, only the other nodes say so.
