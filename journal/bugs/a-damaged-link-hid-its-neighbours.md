# A damaged link hid its neighbours, and a restore never ended

**After every node had lost its data, 40 bad bytes under `links/` stopped the network.** Nothing was lost.

## What we saw

Two gateways shared one bucket, on a chain that was older than `trace_blocks`. We changed 40 bytes of the first batch of links, deleted every `data`, and started all nodes. Each raised `heads_missing` at the anchor after the damaged link, and was still there three minutes later. The bucket had that anchor's link, and its heads.

## The cause

No hash covers a link's base height, which is only a hint. The damage had made one huge. The syncer looks through a batch from end to end, so it found the wanted link, showed the batch to the tracker, and tried nothing else. The tracker took the batch to be in order, and its binary search stopped at the huge height. So each try ended as the last had.

Any peer could send such a list too. It is then rested, so that costs only time while another peer has the links.

## The fix

`ShowLinks` sorts what it is given. The damaged link itself is then made again from the bucket's heads, as a missing one is. `TestAnOldChainComesBackThoughALinkInItsOnlyBucketIsDamaged` fails without that.
