# A plain restart ended waits by id with `not_found`

**Found by** a model that tested the gateway's HTTP, and wrote none of it.

**How it showed.** A gateway got SIGTERM 3 s into two waits of 50 s. Both ended with `not_found` and `retry: false`, and both transfers were confirmed seconds later.

**Cause.** Nothing recorded that a wait had ended early, so the answer was that of a timeout.

**Fix.** A wait notes why it was interrupted: a stop, a lack of memory, a cut, or the gateway falling behind. That reason, which has `retry: true`, takes the place of `not_found`, for receipts too. At a true timeout the answer is still `not_found`.

**Test.** `TestAWaitThatEndsEarlyNeverSaysNotFound`.

**Cost.** None.
