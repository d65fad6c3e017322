# New addresses were refused if the producers had moved too

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** `submit` said that no standing producer was following the chain.

**Cause.** It dials producers at their addresses in the proposal, and `--address` moved only signers.

**Fix.** `--address` moves any member, and the refusal says so. It also refuses an address that cannot be dialled.

**Test.** `TestOneChangeRecordsTheNewAddressesOfEveryRole`.

**Cost.** None.
