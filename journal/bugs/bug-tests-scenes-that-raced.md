# Two drills could fail by chance

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** On busy cores, `overload` once waited in vain for a liar to lie. And in `test/outside/promises mishaps`, `accept-lost-votes` once answered that the signer had lost nothing. The drill `mishaps` plays that scene in the same way.

**Cause.** Both faults were the tests'.

- A scene of `overload` ended when one gateway had no backlog. The other still held thousands of transfers that the scene's liar had thrown away. That producer won the next election, lacked them, and rightly lost its turn 34 ms before it was told to lie again.
- The scripted operator saw a signer sit out, and stopped it. In between, a block had been signed without that signer, which gave it its vote back.

**Fix.** A scene ends only when every gateway has no backlog. The operator takes "nothing to accept" for an answer only if, while that signer is still stopped, the chain is above the height at which the wait began.
That is a little less strict than failing at once: after such a block, a signer that showed its loss and had not saved it would pass. The tests of `internal/tenure` hold it to saving.

**Test.** The drills themselves. Neither race can be brought about at will.

**Cost.** None.
