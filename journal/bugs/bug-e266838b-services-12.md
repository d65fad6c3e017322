# Replicas that began a refounded network's book at once spoiled it

services-12. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** All stopped with a `StoreBehindError`, though the tables lacked nothing.

**Cause.** A wallet that found the book carried over meanwhile began it again, with all earlier nonces unread.

**Fix.** It leaves a book alone that has a checkpoint of this chain.

**Test.** `TestAReplicaThatBeginsTheBookAfterAnotherHasCarriedItOverSpoilsNothing`.
