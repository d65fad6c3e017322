# An old address under `peers` hid a peer that had moved

**Found by** a tester of the operator's tools, reading the code.

**How it showed.** A test named a signer under a gateway's `peers`, and gave the signer another address on the chain. The gateway dialled only the address in its config. Signers do not dial gateways, so the two would never link.

**Cause.** A node kept one address for each key, and the config's came first.

**Fix.** The node keeps both. After 10 s with no link it dials the chain's address too. The chain's cannot simply win: a new node knows only the addresses of the genesis, and its operator names the present ones under `peers`.

**Test.** `TestAPeerInTheConfigIsDialledAtItsAddressOnTheChainToo` and `TestAMemberThatHasMovedIsFoundAtItsFallbackOnceItsAddressHasHadTime`.

**Cost.** If `peers` names a private address, a link that is made after an absence of over 10 s may use the public one.
