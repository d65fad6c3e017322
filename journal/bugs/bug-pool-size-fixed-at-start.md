# A producer's pool kept the size that it had at the start

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** By reading. A pool must hold three of the largest blocks. After `max_block_bytes` was raised, a producer kept its smaller pool until it restarted. One that started on an empty
disk took the size from the genesis, so the guide's advice to restart did not help it. It matters only for blocks of over 56 MB, since smaller ones fit the default pool. No answer was wrong.

**Cause.** The size was worked out once, from the tip at the start.

**Fix.** The pool works it out again at each block, and grows. It shrinks only at a restart, so that nothing that it has taken is dropped.

**Test.** `TestAPoolGrowsWithTheLargestBlock`. Without the fix, the pool keeps room for 1,048,576 transfers where it needs 2,330,168.

**Cost.** A producer's memory can grow as soon as the setting is raised.
