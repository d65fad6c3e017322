# Blocks that were given up held up every later cold start

**anchors-1. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** After a restore from short copies and `stop-waiting`, a plain power cut stopped blocks again, and `verify` failed a whole bucket.

**Cause.** The fix of restores-1 never lowered the note `end`.

**Fix.** The gateway lowers it once its tail has a block that came after it had caught up. To have caught up is not enough: until a new block is signed, a better copy can still save the old ones. A power cut in the second or two before that write takes one more `stop-waiting`.

**Test.** `TestTheNoteOfABucketsEndIsLoweredOnlyOnceTheNetworkGoesOnBelowIt`.
