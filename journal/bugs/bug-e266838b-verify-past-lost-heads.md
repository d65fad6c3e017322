# `bucket verify` passed three kinds of bucket that a restore could not use

**Found by** reading: two by the writer of the last fix, and the third by a model that attacked the fixes to e266838b and wrote none of the code.

| The bucket | Now |
|---|---|
| A change of signers or settings was among its lost heads. | The epoch after the hole differs from the one before it, which is a fault. |
| No final anchor lay between the lost heads and a snapshot. | `links/` must have one. The first guess was that the snapshot itself must be final, but a node needs only the heads from that anchor to it. Links lag a little, so a sound bucket may fail for some minutes after a hole is given up. |
| It had no `end`, so it may have been a copy that broke off in the tail. | A damaged note is a fault, and so is a missing one if the bucket has `spares/`, which came with the same release. An older bucket gets a note. |

**What is left.** A restore still cannot pass a lost change of signers. Nothing in the bucket would then say who may sign the later blocks.

**Tests.** `TestVerifyPassesLostHeadsOnlyIfNoSwitchWasAmongThemAndAFinalAnchorFollows`, `TestVerifyNamesWhateverACopyLeftOutOrChanged`, `TestVerifyOnlyNotesThatAnEarlierReleasesBucketHasNoNoteOfItsEnd`.
