# Any user of the machine could read a private bucket's opening balances

**keepers-4. Found by** a model that attacked the fixes to e266838b and wrote none of the code.

**How it showed.** In a bucket's folder that was there before `init`, `balances.bin` had mode 644. So had receipts and orders, and the files at the top of a mounted `data` or `votes`.

**Cause.** Most files were made with mode 666 less the umask, and counted on the folder above them.

**Fix.** A mode for each writer was rejected: there are dozens, and the storage library takes none. Instead a process that learns that its network is private adds other users to its umask, which also leaves no moment between a file's making and its closing. A node also closes `data`, `votes` and what its bucket has already. Proposals and lists of signers stay public, since a signer's own user must read them.

**Cost.** Co-signers who share a machine on a private network need a group in common to read an order.

**Tests.** `TestAPrivateNetworksNodeClosesItsFoldersAndAllThatItWritesToOtherUsers`, `TestWhatAPrivateNetworksBucketHasAlreadyIsClosedToOtherUsers`, `TestOnAPrivateNetworkOtherUsersReadOnlyThePaperworkThatCommandsWrite`.
