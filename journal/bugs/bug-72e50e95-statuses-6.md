# A gateway said `anchored` after a reorg

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it showed:** It lost the base node one block before half of the signers did. The other half read a reorg.
- **Cause:** Signers' anchored heights and base heights were ranked apart, so the dropped fork's anchor was paired with the new fork's height.
- **Fix:** A blind gateway no longer compares anchors. Once anybody has read further, it doubts every block that is anchored here or there.
- **Test:** `TestABlindGatewayGivesAStatusOnlyWhileEverybodySaysThatItStands`.
- **Cost:** It also refuses an `anchored` that is still true.
