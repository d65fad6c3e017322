# The loser's keeper fetched the losing chain back from its bucket

**K25. Found by** a model that read the journal of e266838b and wrote none of the code.

**How it showed.** After a rival chain, an operator who skipped `bucket set-aside` started the keeper on no chain. It fetched the loser back, and nodes halted again.

**Cause.** A gateway with no chain cannot tell a loser from a backup.

**Fix.** The next step of the guide, `acknowledge-alarms`, can: the gateway has the alarm for a rival chain, and its chain is gone. It now refuses until the bucket ends at a final block or where `set-aside` left it, or has the rival's block. Setting the blocks aside unasked was rejected, since a gateway on the winning chain may share that bucket. It later lost the need for the alarm: that the command is run on a gateway with no chain is sign enough, and one whose chain was deleted for another reason is told to start first. **Still open:** if the command is left out, or run too early, the next start looks just like a restore.

**Tests.** `TestAKeeperThatGaveItsChainUpStaysHaltedUntilThatIsOutOfItsBucket`, `TestAKeeperThatNeverSawTheRivalChainIsToldToSetItsOwnAsideToo`.
