# A refounding made the lost members' keys followers of the new network

**keepers-3. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** The key of a signer that was named in `--lost` read every balance of the new private network.

**Cause.** The fix of [keys-8](bug-e266838b-keys-8.md) handed all followers on, and every member that joined after the founding is one.

**Fix.** A refounding is a leaving of every member, so the file's writer calls `Settings.DropFollowers` as [a proposal does](bug-e266838b-keepers-2.md), for members and for nodes that were joining. `last-balances` and the audit share that writer.

**Test.** `TestNoOldNodeIsHandedOnAsAFollower`.
