# A gateway with no history dropped a block as it became final, so no client could prove that

**Found by** a tester of the clients, on real processes.

**How it showed.** At a gateway with `--history none`, `Incoming` for final payments credited none of ten, and gave no error, in Go and in TypeScript. Six of ten `send --wait final` stayed `anchored`.
It takes a chain on which finality comes later than two snapshots, as it does on Bitcoin under load.

**Cause.** Finality was then the last condition for dropping a block, so the drop raced the clients that waited for it. While the index still had the block, the refusal named no hole, so `Incoming` asked again for ever.

**Fix.** Such a gateway keeps a block for at least a base interval after it has become final, and for at least a minute. It names every dropped block as a hole, so a client that comes later gets a `HoleError`.

**Test.** `TestABodyIsKeptForAWhileAfterItHasBecomeFinal`, `TestOnlyAGatewayWithNoHistoryGivesFinalBlocksAGrace` and `TestAGatewayThatKeepsNoHistoryNamesADroppedBlockAsAHoleWhileItsIndexStillHasIt`.

**Cost.** Such a gateway holds a few base intervals more of blocks. By calculation that is 0.5 GB for each, at 5,000 transfers a second on Bitcoin.

## After an absence

A tester of this fix found the same symptom after an absence. Such a gateway was away for 30 s of 100 ms blocks. It skipped to a snapshot, and named all before that as lost, though none of it was final. A `send --wait final` there never ended.
The grace guards only the dropping of blocks, and a node that keeps no history never fetches what a snapshot skipped.

Such a gateway now [borrows those blocks' proofs](../borrowing-history.md) from the keepers. `TestAGatewayWithNoHistoryProvesFinalWhatWasPaidWhileItWasAway` shows it. A network in which no listed gateway keeps history still cannot give them.
