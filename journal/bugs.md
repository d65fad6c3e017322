# Bugs that tests, drills, the simulator and the audit found

- **Lost heads with two switch blocks among them were never repaired.** A lost head was recognised by the one after it, and its
  certificate checked with the signers of the switch before it, so each waited for the other. Found by random damage to a chain's
  folder. Checkpoints now keep the hashes of switch blocks, which are repaired first. `TestEveryHeadCanBeRepairedThoughSwitchBlocksAreAmongThem`.
