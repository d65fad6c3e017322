# A ref from NewRef that was older than a hole could be neither paid nor closed

A model that tested e266838b and wrote none of the code found it, as phones-7.

**How it showed.** It stayed pending, also after `reconcile --accept`.

**Cause.** Its span could never be whole, and it never fell back on the book.

**Fix.** At a hole it becomes an ordinary name, which stops until the hole is accepted and is then paid. The first try still signed it with its lapsed claim, so the command line's record then held it in doubt. Now such a claim is followed before it is signed.

**Test.** TestAMintedRefThatIsOlderThanAHoleIsPaidOnceThatIsAccepted.
