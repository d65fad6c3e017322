# A hole that e266838b had accepted was forgotten, and a ref in the record was paid again

A model that tested the fix of phones-3 and wrote none of the code found it, as verdicts-5.

**How it showed.** On a switched network, after the upgrade and a second accept, `send` paid a ref again that lay in the hole.

**Cause.** The fix knew holes only by a note, which an old book lacks.

**Fix.** The note is gone. A journal's transfer is in doubt if its nonce is below the book's unread ones, and only a hole can put it there.

**Test.** TestAHoleThatTheLastReleaseAcceptedKeepsAJournalsRefInDoubt.
