# A carried-over notifier delivered a deposit that the new network had given up

services-13. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** The endpoint was down in the last blocks, which a refounding then gave up. After `--carry-over` it was told of 200.00 USD that nobody had.

**Cause.** `openQueue` did not know the earlier chain's last height, nor whether the folder was of that chain.

**Fix.** `joinChain` takes both from the genesis. It names the lost blocks, and drops their waiting webhooks. Webhooks of a still earlier network have that one's heights, so they are told apart by their dates, and kept. A folder that e266838b has carried over already is left as it is, since it no longer says when its earlier chain began.

**Test.** `TestWhatWaitsOfBlocksThatARefoundingGaveUpIsNeverDelivered`, `TestAFolderIsNotCarriedToANetworkThatWasFoundedFromAnother`.
