# After the base role lost its disk, a short outage stopped the chain, with no alarm

**Found by** a tester of the core, on real processes.

**How it showed.** The base role came back empty at base block 122. Nothing became final, no alarm was raised, and the doctor exited with 0. Two signers were then stopped for over six base intervals.
The chain stayed stopped until the role had mined 123 blocks again.

**Cause.** Nodes keep their heavier fork, so they see no new base block. After six base intervals they may not rely on so old a reading, since [the signers may have retired meanwhile](bug-finality-1.md).

**Fix, in part.** Nodes raise `base_went_back`, and the guide says what follows. Once the role has its own `data` again, they go on.

**Still open.** If that `data` is gone, the stop lasts as long as the lost blocks took to mine. Two cures were weighed, and each gives a wrong answer in place of a stop:

- Nodes could trust the role's lighter fork as current. Retired keys can then fork them: `TestASimulatorThatWentBackKeepsNoNodeTrustingRetiredKeys`.
- The role could mine at once until it has overtaken its old chain. A disk that was only not mounted would then take every final anchor away within seconds.

Nor can nodes give the role its blocks back, since they keep only the operations of each.

Only an operator knows that the data is gone for good, so the second cure is now theirs to ask for, with `mine_to`. The role then mines five blocks a second, which is as fast as their dates stay true.
At 20 s a block, a day's loss takes 15 minutes. `TestAStoppedChainGoesOnOnceTheBaseRoleHasBeenToldToMineWhatItLost`.

**Test.** `TestNodesSayThatTheBaseRoleHasGoneBackAndGoOnOnceItHasItsData`. `TestAStoppedChainGoesOnThoughTheBaseRoleHasGoneBack` shows the stop, and is expected to fail.
