# A gateway said anchored of an anchor that its own base node had dropped

core-4. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** The signers lost their base node, and a reorg dropped a payment's only anchor. Thirty seconds later both gateways, which had read the reorg, still said `anchored`.

**Cause.** A dropped fork could bear a mark out, since the next mark is usually a block or two away. Nothing bounded that.

**Fix.** It does so for 10 s of further blocks, and at least five. The gateway then refuses those statuses, as one does that has restarted.

We could instead have said `confirmed`. But a gateway never gives a lower status than the mark, and one whose own base node is wrong would then contradict all the others.

**Cost.** While over 30% of the weight has no base node, a reorg that drops an anchor makes gateways refuse statuses that are not final. With no blocks at all, statuses still stand.

**Test.** `TestADroppedAnchorIsNotShownForLongWhileMarksStandStill`.
