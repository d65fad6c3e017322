# No log named a file that was kept because it could not be read

**How it showed.** A start could not read the newest file of blocks, and kept it as `N.log.S-L.unread`. It had the only copy of confirmed blocks, but nothing told an operator who was about to empty `data`.

**Found by** a tester of the fixes to storage, on real processes.

**Cause.** The store has no logger, and did not tell the chain.

**Fix.** The chain warns of each such file once after each start, and when one is made.

**Test.** `TestAFileThatIsKeptBecauseItCouldNotBeReadIsNamedOnceInTheLog`.
