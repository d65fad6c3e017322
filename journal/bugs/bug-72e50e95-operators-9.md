# After the upgrade, a store that was once restored paid a ref again

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** A store was restored under 82e19f7, and paid once more. After the upgrade, a lost ref was paid again.
- **Cause:** The check assumed that whoever signed a nonce had checked those below. Wallets of 82e19f7 had not.
- **Fix:** That of [clients-1](bug-72e50e95-clients-1.md). A checkpoint that 72e50e95 wrote beside a file, or in a browser, may rest on that assumption, so it counts [only in a hole](bug-72e50e95-wallets-6.md).
- **Test:** `TestAStoreThatHasTheLastTransferIsNotTrustedWithTheEarlierOnes`.
- **Cost:** Each such store is checked in full, once.
