# The audit passed a double spend on a real network

**Found by** a reviewer of commit 59b8f94.

**How it showed.** For a genesis that `quillway genesis` had made, the audit printed `order ok` and `replay ok` for a block that spent one nonce twice. No command could check a balance.

**Cause.** It replayed only a devnet, whose opening balances it derives, and otherwise skipped even the nonces.

**Fix.** It always checks nonces, least fees and expiry. `--balances` takes the founders' CSV, checks it against the genesis, and replays everything. Without it `replay` says "in part".

**Test.** `TestANetworkThatIsNoDevnetIsReplayedFromItsOpeningBalances`.

**Cost.** With `--balances`, 8 more bytes of memory for each opening account.
