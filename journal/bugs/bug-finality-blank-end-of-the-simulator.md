# Zeros at the end of the simulator's history took final base blocks away, silently

**How it showed.** With `blocks.jsonl` blank from some point on, the base role started with no error, and cut the file there. With all of it blank, it went back from block 18 to 0.

**Found by** a developer, who looked for failed reads that are taken for damage or absence.

**Cause.** A start may cut off up to five lines after a power loss. It counted them by their ends, which zeros wipe out too.

**Fix.** After each sync the simulator notes the number of lines in `blocks.count`. A start that would cut off six or more of those is refused, and changes nothing.
A tester then found that a file which was emptied, or cut at the end of a line, still passed. That is now refused too.

**Test.** `TestARestartTakesBackNoFinalBlockForZerosAndErasesNothing`.

**Cost.** One more file, and a small write for each base block. The note is not synced, so after a power loss it can be some seconds old. An older folder has none until its next block.
