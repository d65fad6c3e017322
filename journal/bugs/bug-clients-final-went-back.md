# A repeated payment, or a base node on an old disk, took `final` back

**Found by** a tester of the clients, on real processes (the repeated payment), and a developer, reading the code (the old disk).

**How it showed.** `quillway send --ref a --wait final` said `final`. The same command with no `--wait` then said `confirmed`, with no fault at all.
And if the wallet's own base node came back on an old disk, `Check`, `Receipt` and `Lookup` said `confirmed` where the same client had said `final`.

**Cause.** The proof in the reply to a post has no anchor, and a payment that had reached its goal asked for no other. A base node that denied a block was always believed.

**Fix,** in Go and in TypeScript.

- When all of a call's transfers are decided, the client reads the status of those that it may have shown as anchored. It does so only for blocks that are no higher than one that it had proven before the call began.
  A new payment is in no such block, so no lie and no base node can hold it up.
- The client remembers the highest block that it has proven final, and the base block that made it so. If the base node no longer has that base block, a read at or below that height takes nothing less than `final` from it, and asks again until its deadline.
  The height alone would not do: a list of checkpoints can know a later block's anchor and not an earlier one's.

**Test.** `TestATransferThatIsSentAgainIsStillFinal`, `TestANewPaymentWaitsForNoStatusWhateverATokenSays`, `TestABaseNodeOnAnOldDiskTakesNoFinalBack`, and a twin of the first and last in `client.test.ts`.

**A flaw of that fix,** found by a tester on real processes: of a few payments that were sent again, only one in each block kept its receipt. Each that has a receipt now gets a new one: `TestAFewPaymentsThatAreSentAgainKeepTheirReceipts` and its twin.

**Cost.** A repeated payment fetches one more receipt, and a repeated batch of over 100 fetches one for each block. It waits up to 4 s for each, and gives up at the first that fails. A read of a final transfer asks the base node one more question.
Such a read fails while that node is behind, and after a base reorg so deep that it undoes the anchor, until the transfer is final again.

## What was still open in 82e19f7

Clients now [save their final header](../final-for-good.md#final-went-back), which closes all of these.

**A restarted client believes a base node on an old disk.** What it saves, a token or a height, says that a block *may* have been shown as final. Refusing every receipt below that height whose base blocks the node lacks would also refuse true
answers: from a list of checkpoints, or from a node that has yet to hear of the newest base block. A fix must save the base block too, which changes what wallets and the command line store. That was not built.
The test is `TestABaseNodeOnAnOldDiskTakesNoFinalBackFromARestartedClient`.

**A repeated payment says `confirmed` if it cannot read the status in 4 s,** as when the base node is down. Waiting longer would let a base node hold up a payout that is being resumed. Saying `final` from the remembered height
would be unsound, since signers who lie together can sign a second block of that height, and `final` is the protection against just that. It would take the hash of every block that was shown, which has no bound.
The test is `TestATransferThatIsSentAgainWhileTheBaseNodeIsDownIsStillFinal`.

A repeated payment also says `confirmed` if the client has yet to prove a block that high. That is so after a restart with a token and no `Config.Height`, which TypeScript does not have. A token may be false, and must not make new payments wait.
