# Wiping one gateway lost all old transfers, if its bucket was in `data`

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The only listed gateway had `--history data`. Signers dropped blocks on its word, and one wipe lost them.

**Cause.** A gateway vouched for any bucket, and with no keeper at all signers dropped everything.

**Fix.** A gateway whose bucket is inside `data`, by name or through a link, vouches for nothing. With no keeper, signers keep every block, and log why each hour.
`devnet layout` puts buckets beside `data`, and the drill `archive-gap` erases outside buckets itself.

**Tests.** `TestASignerKeepsFinalBlocksWhileTheListedGatewayIsAway`, `TestSignersKeepEverythingIfNoGatewayHasABucketOfItsOwn`, `TestAGatewayKeepsHistoryWhereItsConfigSays`.

**Cost.** On a network with no such bucket the signers' disks grow for ever: 70 GB a day at 5,000 a second, by calculation.
