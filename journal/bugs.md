# Bugs that tests, drills, the simulator and the audit found

- **Lost heads with two switch blocks among them were never repaired.** A lost head was recognised by the one after it, and its
  certificate checked with the signers of the switch before it, so each waited for the other. Found by random damage to a chain's
  folder. Checkpoints now keep the hashes of switch blocks, which are repaired first. `TestEveryHeadCanBeRepairedThoughSwitchBlocksAreAmongThem`.
- **A link could take over 2 s to come back after a partition.** The dialler paused between rounds of connection attempts, and a
  healing could fall in the pause. An attempt now counts towards the pause. `TestLinksNoticeAPartitionAndDoNotWaitForTCPToHeal`.
- **A snapshot could be installed over an anchor that landed while it was fetched.** Only the snapshot's own head was put to the
  judge again, and an anchor of a lower, rival block says nothing about that height. Found by a test written after a planted bug
  survived. Every head on the way is now asked about. `TestAnAnchorThatLandsDuringAFetchOverrulesIt`.
