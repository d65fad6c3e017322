# After one damaged byte, a bidder's address could replace a committed block

**How it showed.** A head holds its ranking, and so up to 128 bytes of each bidder's choosing. In the test those bytes were a frame of the log, with true checksums, that
named a forged block at an earlier height. One bit then changed in the header of the frame around them. After a restart the node gave the forged hash for that height, took the true
transfers for damaged, and accepted the forged block, which nobody had signed, as their repair. Balances stayed right. Only the chain's own package was played, and no whole node.

**Cause.** After a damaged header a scan searches for the next frame, and believed any whose checksums held. Anybody can compute those. The hash of a height was then read from the
newest frame's header alone.

**Fix.** A segment whose scan had to search is in doubt, and so is a copy of it. There a hash comes only from a whole head, which no address has room for. Several addresses
together might have, so the head must also be the parent of the one above it, or with none above, the child of the one below.

A memo can hide a frame in the same way, under a true block's hash. A gateway reads single pages of a block and checks them by CRC alone, so it could have shown other transfers
in their place, or denied one. A block in a doubtful segment is now read whole, and checked against its hash. The test shows the false bytes; forging the page's CRC was not played.

**Not tried further.** Dropping short runs of frames between two damaged places would need no such check, but could drop committed heads after two power losses in a row.
A secret in each file's checksums would end the matter, and would change the format.

**What is left.** A forged head still passes at the damaged height or the one below, if it names the true parent and no head above it is on the disk.
That takes about four bids that are ranked side by side in a foreseen order, a chain that stands still from those bids until their tenure, and damage to that one header and not to the bytes after it.

**Test.** `TestARecordThatHidesInAnotherIsNeverTakenForAHead`, `TestARecordThatHidesInAMemoIsNeverReadInPart`.

**Cost.** In a damaged segment of 1,024 heads, reading a head or its hash takes two reads of heads. In a damaged segment of 32 bodies, a request reads whole each block that it touches. No format changes.
