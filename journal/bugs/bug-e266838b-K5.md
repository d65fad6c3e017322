# A replaced key kept powers that nobody had told its owner of

K5, known since an earlier round of testing.

**How it showed.** After `rekey`, a stolen key still spent the same address in another currency, and still signed takes from open pockets.

**Cause.** Each currency's account has its own keys, and a pocket's address fixes its takers. The command looked at neither.

**Fix.** It names both, and signs nothing without `--leave-exposed`. That flag skips the search, which reads the account's whole history, so an urgent change never waits for it. An address that has never been paid is only told of, or every first change on a network with two currencies would be refused. A drafter with no pass of a private account is told that nothing could be checked.

**What stays.** The powers themselves, which only a new rule could end. No index finds the other policies that have a key, or other people's pockets.

**Test.** `TestAChangeOfKeysNamesWhatTheReplacedOnesWouldKeep`.
