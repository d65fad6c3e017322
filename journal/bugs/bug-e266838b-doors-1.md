# `rekey` did not say that a replaced key was still a follower

doors-1, found by a model that tested the fixes of keys-2 and K5, and wrote none of the code. e266838b has it too.

**How it showed.** An auditor replaced her stolen key. `rekey` listed what that key still controlled, and left out that it reads the whole ledger.

**Cause.** The settings list a follower by its key, and the command looked only at currencies and pockets.

**Fix.** It names such a key too, with the proposal that removes it, and stops unless told to go on.

**Test.** `TestAChangeOfKeysNamesAReplacedKeyThatIsAFollower`.
