# Idle and closed connections kept three to five times the memory that they were allowed

**Found by** a reviewer of commit 59b8f94.

**How it showed.** An idle HTTP/1.1 connection kept 94 KiB, and counted as 32 KiB. One that the gateway had hung up on kept 151 KiB for 5 s, and counted as nothing.

**Cause.** A finished request kept its headers, and its connection points to it. The timer that closes a connection after a hang-up was never stopped.

**Fix.** A request drops its headers when it finishes, they are not kept while a refused body is read, and closing a connection stops the timer.

**Test.** `TestAnIdleConnectionKeepsNoMoreThanItCountsFor` and `TestAClosedConnectionKeepsNothing`.

**Cost.** None.
