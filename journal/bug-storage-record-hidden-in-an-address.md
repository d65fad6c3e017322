# After one damaged byte, a bidder's address could replace a committed block

**How it showed.** A head holds its ranking, and so up to 128 bytes of each bidder's choosing. In the test those bytes were a frame of the log, with true checksums, that
named a forged block at an earlier height. One bit then changed in the header of the frame around them. After a restart the node gave the forged hash for that height, took the true
transfers for damaged, and accepted the forged block, which nobody had signed, as their repair. Balances stayed right. Only the chain's own package was played, and no whole node.

**Cause.** After a damaged header a scan searches for the next frame, and believed any whose checksums held. Anybody can compute those. The hash of a height was then read from the
newest frame's header alone.

**Fix.** A segment whose scan had to search is in doubt, and so is a copy of it. There a head counts only if its certificate holds, under the signers of its height.
Of several such heads the oldest counts, since keys that have retired can certify a rival afterwards.

A first fix compared a head with its neighbours instead. Tests broke it in five ways, of which the first four need a head forged across about four adjacent bids:

- With no head above it, a forged head passed at the damaged height or the one below.
- Two forged heads vouched for each other.
- A true head with a false certificate passed. The node served it, and never took it for damage.
- A forged head with no parent made the true one below it look false.
- One address was enough to make the repair of the damaged height look like a change of chain. That deleted every head above it, which may be the last copies.

A memo can hide a frame in the same way, under a true block's hash. A gateway reads single pages of a block and checks them by CRC alone, so it could have shown other transfers
in their place, or denied one. A block in a doubtful segment is now read whole, and checked against its hash, also to say whether the disk has it. The test shows the false bytes; forging the page's CRC was not played.

Links hold heads too. Whoever uses one checks it, but a forged record made a node that started think that it had kept the links below it. A damaged file of links now counts for none,
so its links are made again at each start while it is the last.

**Not tried further.** Dropping short runs of frames between two damaged places would need no such check, but could drop committed heads after two power losses in a row.
A secret in each file's checksums would end the matter, and would change the format.

**What is left.** Keys that have retired could certify a rival to a head of their own time. It would pass only if it hid in the same file of 1,024 heads, and the true head was
damaged as well as the one that hid it. `TestRetiredKeysCannotHideARivalToAHeadThatIsDamagedToo` shows that, and is expected to fail. It is [a known issue](../README.md#known-issues).
The first fix's comparison with the next head would stop this case, but not two forged heads in a row. Only an unbroken run of heads up to the switch would, and then one lost head would withhold
all those below it. That was not built.

**Test.** `TestARecordThatHidesInAnotherIsNeverTakenForAHead`, `TestAHeadThatHidesInARankingIsBelievedOnlyIfItIsCertified`, `TestARecordThatHidesInAnAddressCostsNoHeadsAboveIt`,
`TestHeadsInDoubtReturnOnceTheirSwitchIsRepaired`, `TestARecordThatHidesInAMemoIsNeverReadInPart`, `TestARecordThatHidesInAMemoIsNoBody`,
`TestARecordThatHidesInALinkStopsNoLinkFromBeingKept`.

**Cost.** In a damaged segment of 1,024 heads, the first read of a head or its hash took 0.9 ms with one signer, and later reads 7 µs. The last 16,384 checks are remembered.
Those heads wait for the repair of the switch block that named their signers, if that is damaged too.
In a damaged segment of 32 bodies, a request reads whole each block that it touches. No format changes.
