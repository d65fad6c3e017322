# New disks, one node at a time, lost confirmed transfers

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Each signer and producer got a new disk in turn, and then the gateway did. Every transfer that was not yet archived was gone.

**Cause.** An empty signer started from a snapshot, and never fetched the older blocks that signers were keeping for the gateways. Each new disk removed a copy.

**Fix.** A signer now has a gap, as a gateway does (`catchup/gap.go`): every skipped block that is not known to be archived. It knows a block to be archived if enough
gateways vouch for it, or if signers with over 30% of the weight say that they did. Signers with new disks say nothing, so it fetches a block even if only one copy is left.
If no signer has a block, the gateways' manifests are enough. The name of the first file of bodies, which may be empty, carries the mark through a restart.

**Tests.** `TestNewDisksOneAfterAnotherLoseNoBlockThatIsInNoBucket`, `TestANewDiskFetchesNothingThatIsArchived`, `TestAHoleThatNobodyCanFillDoesNotHoldANewDiskForGood`.

**Two flaws in that fix.** A signer took a pass over its gap that had been cut short for a whole one, and so gave up a gateway's hole without having asked for it
(`TestASignerGivesUpNoHoleThatItHasNotAskedItsPeersFor`). And gateways that its old tip listed could answer late, and so vouch for blocks after their retirement
(`TestARetiredGatewayCannotSpeakForBlocksAfterTheTipThatListedIt`). The guide to changing signers now says to keep the old ones until the new ones have no gap.

**Cost.** A new disk fetches what is not archived: about an hour of blocks on Bitcoin, which is 3 GB at 5,000 a second by calculation. It votes meanwhile, and raises `history_gap`.
The answer about custody has one more field, so signers and gateways of different releases take each other for absent, and signers drop nothing until both are upgraded.
Older `data` is read as it is.
