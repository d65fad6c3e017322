# A running gateway did not notice that its bucket had been emptied or restored

**Found by** two testers, on real processes: one with a folder, and one with a real S3 server.

**How it showed.** A bucket was lost and made again, or restored from a backup, while its gateway ran. The alarm ended, and the doctor exited with 0, though most segments were missing.
The operator then replaced the other gateway's disks, as the guide allows. The transfers of up to 767 blocks were lost for good.

**Cause.** The gateway went by its catalog in memory. It found a missing segment only when somebody read that one, or at one a minute in the scrub. A backup also has the bucket's name, so the gateway went on vouching to signers.

**Fix.** With the name, it now looks for its newest manifest every second. If that is gone, it raises `archive_damaged`, vouches for nothing that it has not read again, and has the segment made again.
Each repair first looks at the segment's neighbours, so the alarm lasts until the whole loss is mended. A merged manifest is not written again before its segments are, since a start would believe it.

**Test.** `TestARunningGatewayRefillsABucketThatWasEmptiedOrRestoredAndSaysSoUntilItHas`.

**Cost.** One more small read of the bucket each second. A loss that spares the newest segment is still found only by a reader or the scrub.

**A flaw of that fix,** found by a third tester: the name was read after the manifest, so from a bucket that took 1.5 s it had expired when it came, and signers never pruned. The two are now read side by side: `TestAGatewayVouchesForASlowBucket`.
The same tester found that after an outage of over 16 segments the gateway skipped its look at the old newest one. It no longer does: `TestALossIsNoticedThoughManySegmentsWereWrittenAfterIt`.
