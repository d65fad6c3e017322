# Replicas never paid once their book lacked a million transfers

limits-1. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** Every try to move the checkpoint past 1.3 million entries ran out of time, or of room in one message.

**Cause.** All entries were sent in one statement, and read back in one.

**Fix.** Both go in pages of 20,000. A restore between two pages could leave a checkpoint that vouches for lost entries, so the statement that moves it counts them. A wallet still holds the whole span in memory.

**Test.** `TestTheBookTakesAndGivesAnyNumberOfEntriesAndPassesNoneThatItHasLost`.
