# A refusal showed a stranger whether a nonce or ref was used

One part of K15, known since an earlier round of testing.

**How it showed.** While a private gateway could not search, a transfer that named an earlier generation of an account's keys got `behind` if its nonce was used, and `keys_changed` if not. Anyone can sign one under a policy of their own.

**Cause.** `keys_changed` is final, so it waits for a search, and it was given before the policy had been looked at.

**Fix.** A policy that never was the account's gets `wrong_keys` at once. Only keys that have been the account's can still ask.

**What stays.** The neighbours' hashes, the window's hash and the unchanging salts are all in the state root, which is a rule. A node that is catching up relays only blocks up to two windows above its own, as any node does, so a removed follower gets no more than those. To hold them back would slow every partner's gateway.

**Test.** `TestAStrangerWhoNamesEarlierKeysLearnsOfNoNonce`.
