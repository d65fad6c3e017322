# A follower who was named by her link got her stolen key listed

keys-11, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `--add-follower NAME` listed the first key, and refused the present one.

**Cause.** The name was read as an account, and a link's address is its first key.

**Fix.** It is read as a policy, which must have one key.

**Test.** `TestAFollowerWhoIsNamedByALinkIsItsSpender`.
