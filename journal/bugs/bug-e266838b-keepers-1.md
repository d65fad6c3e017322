# Damaged objects that were given up held up every later cold start

**keepers-1. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** As [anchors-1](bug-e266838b-anchors-1.md), but with the newest objects of the tail empty, and not absent.

**Cause.** A damaged object's name says how far the chain went, and nothing removed it until the chain had passed it.

**Fix.** At the moment when the note `end` may fall, the gateway moves such objects to `rivals/`. If it may not delete them it writes a tombstone over each, which no longer counts.

**Test.** `TestDamagedObjectsAtTheTopOfTheTailAreSetAsideOnlyOnceTheNetworkGoesOnBelowThem`.
