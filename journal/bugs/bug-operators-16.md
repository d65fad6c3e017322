# A lying gateway crashed `submit`, whose advice on keys was wrong too

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A gateway showed the switch block once and then left it out, and `submit` panicked. After a change of fee it also told operators to destroy keys.

**Cause.** It asked for the list a second time, and indexed it unchecked. The advice was one fixed sentence.

**Fix.** It keeps the block that it saw. It names only the signers whose keys have left, with the guide's full wait.

**Test.** `TestAGatewayThatShowsASwitchOnlyOnceCannotCrashSubmit`, `TestOnlyKeysThatRetireAreToBeDestroyed`.

**Cost.** None.
