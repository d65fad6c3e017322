# A node could hang for ever as it stopped

**Found by** a new test of slow disks, whose simulated time panicked in 1 run of 4 with every goroutine blocked.

**Cause.** A member's message takes one of its sender's slots, and then a place in the queue. Once the inbox is closed, either step may be dropped. If only the first was, the loop took the message and waited to free a slot that nobody had taken. The loop still takes events after a stop has begun, while they share a slow sync, and once more in any case. So a stop could end only by a kill, and any test of whole nodes could fail by chance as it ended.

**Fix.** A message that got no slot is not queued.

**Test.** `TestAMessageThatComesAsTheInboxClosesNeverHangsTheLoop`.
