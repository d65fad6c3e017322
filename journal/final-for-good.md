# Final for good

## A saved receipt stopped verifying

Once a checker knew of a change of signers, it called every earlier receipt `retired`, even a final one. The cure was to fetch the receipt again, which nobody can do if its block is in a hole.

An anchor that was on the base chain before its signers retired was signed while they were in office. There are three ways to show "before":

| Option | Why not |
|---|---|
| Compare with the place of the switch's own anchor. | Anyone can post that anchor again later, and only a node that has read the whole base chain knows which is the first. Lists of signers would need a new format. Not built. |
| Compare base heights. | A checkpoint has no height, and `BaseChain` would need a second method. Not built. |
| **Compare the dates of the receipt's six base headers with the switch block's.** | Chosen. The checker has both already. |

The latest of the six dates counts. So a thief with retired keys must have six base blocks in a row backdated, and `final` already assumes that nobody can mine six.
A base block that is dated ahead only gives the old verdict, `retired`. On Bitcoin that can touch receipts that became final in the last two hours before a switch.

**Cost.** Such a receipt is checked twice, though its certificates only once, and the base chain is asked one more question. Other receipts cost what they did.

**Tests.** Five shared vectors, which Go, TypeScript and Python run, and `TestVerifyKnowsWhatOtherCommandsHaveLearntAndTeachesThemNothing`.
