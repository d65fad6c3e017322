# A server that ignored a range made a sound bucket look damaged

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A devnet's bucket was an imitation of S3 that answered a few requests for a range with the whole object, as HTTP allows. Gateways raised `archive_damaged`, and made sound segments again.
No answer was wrong, since all that is read is checked. No real server has been seen to do this.

**Cause.** `S3.Get` took the first bytes of any reply for the range.

**Fix.** If the reply names no range, it passes over the bytes before the offset.

**Test.** `TestAServerThatIgnoresARangeGivesTheSameBytes`.

**Cost.** None with a server that heeds ranges.
