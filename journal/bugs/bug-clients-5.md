# The command line showed an older state than it had shown a moment ago

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The first gateway was honest and cut off. `quillway send` moved on, and printed "confirmed in block 7". `quillway balance` then printed the balance of block 2, as proven.

**Cause.** The commands kept the signers between runs, but neither the read token nor the proven height.

**Fix.** They keep the highest proven height beside the cache of signers, and start each client's floor and token from it. A gateway's token is not kept, since a liar can make one up.
The height counts only under the signers that proved it, so the operators' list undoes one that retired keys have forged.

**Test.** `TestTheWallet/never_shows_an_older_balance_than_it_did`.

**Cost.** A small file is synced for each higher block that a command proves. A user who deletes the cache, or cannot write to it, starts from nothing again.
