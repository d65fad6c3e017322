# Two alarms accused honest signers that had lost a disk

[The window's page](../a-window-of-heights.md#what-else-had-to-change) left both open, and neither had a test.

## A false `heads_withheld`

- **How it showed:** Every node lost `data`, and the anchored block was only in a bucket whose keeper came back last. After 5 s the other nodes halted, and said that signers had lied or their keys were stolen.
- **Cause:** The alarm takes it that those who sign a block keep it. A signer gave the same empty reply for a block that it had never seen and for one that it had lost.
- **Fix:** A signer that lacks a head refuses the request if it may have signed that block: it is still catching up, or has reached that height and knows no other block there. Nor does it then report denials to its own tracker. Earlier releases take a refusal as they do a busy peer's.
- **Test:** `TestSignersThatHaveLostTheirDataAreNotTakenToWithholdHeads`.
- **Cost:** If over 30% of the weight restarts while a forged anchor is waiting, nodes that had not raised the alarm yet raise `heads_missing` in its place. They commit nothing past that anchor either way.

We also weighed having a node ignore all denials until it has caught up. A new node would then never name a forgery, and a running gateway that lagged could still raise the false alarm.

## A wiped signer is convicted

A switch block ended a wiped signer's sitting out. If it had voted on a dead branch, in a turn that nobody told it of, it could vote there again in the new epoch.

- **Fix:** Only a change of signers ends the wait. After a change of settings the same signers go on, and they have just signed a block without it.
- **Test:** `TestAWipedSignerCastsNoSecondVoteAfterAChangeOfSettings`.
- **What is left:** A change of signers, and a change to a narrower window. [Nearly all of that was mended later](wiped-signer-convicted-after-a-switch.md).

| For a change of signers | Why not |
|---|---|
| Sit out in full | The new set may need its vote. The chain would then stop for operators, to spare one accusation that forks nothing. |
| Fence off every turn up to the old window's top | The same stop, and the signer would look ready meanwhile. |
| Have votes name their epoch | The true cure, which would delete the fence too. It changes every vote and all evidence, so it needs a rule version. |
