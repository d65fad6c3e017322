# A wallet for refs on the chain

**The problem.** Only a wallet's store knew which refs were paid, so every restore could pay twice. More than a hundred fixes left five losses open, and their machinery cost time: two payments that overlapped took 4.0 s where one took 2.0.
Rule version 4 [puts refs on the chain](../docs/protocol/refs.md). This page is about the wallet's half: proving that a ref is unused, and giving every order an end.

## The shape

- `client/internal/once` is the rules: about 450 lines with no clock, network or key. Go and TypeScript both play its `cases.json`.
- An order holds one checkpoint, up to which its ref is proven unused. A named ref gets that from the book. A minted or unnamed ref gets it from its own text or from the account's proof, and moves it by a *span*: the receipts between two checkpoints, counted against the nonce. The book is only the span from the account's beginning, kept.
- The driver signs a call's payments, posts them through the queue that `Submit` uses, and turns each refusal into a search for proof.
- The old engine is the type `legacyWallet`, in files named `legacy*`. It stops when a proof shows version 4, and hands its open payments over.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What makes two receipts distinct? | Their ids. An id cannot be on the chain twice, even with a false claim, since its stub is in the window until its claim has lapsed. | Their places. A large batch is proven a block at a time, and keeps no positions. |
| When does a book learn of the wallet's own payments? | At once, as entries with no checkpoint. The next proof then adds up with no request, and a book is whole at a refounding, though no proof followed its last payment. | With the next checkpoint. A wallet that paid and exited would have been stopped on the new network. Reading the account after each payment would mend that, for a round trip. |
| How does a shared book refuse a checkpoint without its entries? | `Advance` gives all the entries of its span, and names the checkpoint that it follows. | A count in SQL. It needs a special case for a book that begins after an old store, and for a hole that was given up. |
| Must a network that was founded under version 4 wait for the fence? | No. No earlier release can sign for it, so a new account's first batch takes one block, and tags stop nothing. | One rule for all networks. It would cost every new account a block, for ever. |
| When is a large payout signed? | All at once, on every core, and again only for what lapses. | A batch at a time. A signer that failed half way would break "all or none", and a call that timed out would have outcomes with no transfer. A claim lasts for 4,096 blocks. |
| What is the `Transfer` of a rejected order? | The payment, never the close. If none was signed, one is, with the claim (0, 0), which is always true and is not sent. | The close. The guide passes that field to `Check`, which would then have said "paid". |
| A named ref, and no gateway answers | `pending` | An error, as for a first payment before. The wallet saves nothing, so it cannot know that no earlier run sent the ref. |
| A tagged transfer that the fence has ended | `Check` leaves it `pending`, and says to ask by its ref. | `rejected`. That is true of the bytes, but the ref may have been paid anew, and `status` would have called it safe to pay again. |
| An unnamed payment past its deadline | The wallet sends a close as for any other, and also takes a whole span as proof. | Only the span, which costs no fee. While dates stand still after a slip of the clocks, or in an outage, it would come late. |
| Does the command line still write before it sends? | Yes, as a `Journal`. Its checks of payout files need the texts of refs, and a retry keeps its deadline. No safety rests on it. | Nothing saved, as in the library. A changed ref would then have been caught only by its receiver and amount. |
| A `send` with no `--ref` | It gets a minted ref, so it reads no history, and a second device never stops. | The random text of before, which is a named ref like any other. |

## Measured

One devnet of four signers with 2 s blocks, and the command line, shared four cores of a busy machine. Each figure is one run.

| | 20,000 rows | 200,000 rows |
|---|---|---|
| A payout | 5.6 s | 58 s |
| One new ref, from a machine with no book, less the wait for its block | 0.6 s of a core | 5.8 s of a core |
| One paid ref, from a machine whose book has all those rows | 0.2 s of a core | 1.6 s of a core |
| One payment with no ref | 0.06 s of a core | 0.07 s of a core |
| The book's file | | 109 MB |

A payout still sends one batch of 8,192 in each block, as it did before. Refs would let the batches overlap.
With 2 s blocks, `send --expires 7s` through a gateway that withheld the payment exited with 3 after 8.0 s. In an outage it did so 2.3 s after the signers came back.
In simulated time, five calls that overlap end with the first block.

## What went wrong

- **A liar kept its turn.** After a short count, the reader went on to the gateway after the one that had answered last. A liar that hid the first receipt and then failed had the honest gateway finish from beyond the gap, and so was next again, for ever. Nothing was paid twice, but the order stayed pending. The test on real processes found it. Turns now count from the first gateway.
- **A repeated ref took 1 to 2 s.** A call whose refs were all in the book paused once, as if nothing could be sent. Timing the command showed it.
- **`CloseRefs` of exactly two refs that had never been ordered panicked,** in the code that joins the legs of an exchange. The drill of the whole product found it.
- **`Carry` first took a book with nonce 0 for one on a network with no tags,** and would have settled transfers that it had not read. Writing its cases showed that.
- **`cancel` waited for the currency's name,** which takes current settings, and so would have sent nothing until an outage was over.

## What was deleted

Nothing yet, since networks below version 4 still need the old engine. The next release can delete `client/legacy*.go`, about 1,900 lines without tests, and the lines that name `Wallet.legacy`.

## Tests that changed

- The client's tests on paper now play the newest rules. Those that use a wallet play the first rules too.
- Tests of the old engine's own mechanisms, such as nonces, fillers, rounds and failed saves, are pinned to the first rules, and are otherwise unchanged. `pay_test.go` and `oldstore_test.go` keep their promises under version 4.
- `TestTheWallet` and `TestAFirmsCommands` play both version 3 and the newest. Where version 4 gives more, as when a restored home simply pays, they branch. Under both, the refusal of a dropped row is matched by fewer words, since its end now differs by version.
- In `test/wallets`, four tests play both versions. Under version 4 they take payments in the chain's order, and the test of prices gives its wallets a `Journal`, since a new process otherwise knows no earlier fee. `TestAClient` there no longer expects a new process to send, or to count, what an earlier one left.
- Tests whose scene needs the old engine name their version: those of a freezer's held-back payments, of a refounding that resets nonces, of `reconcile`'s rows, and of untagged lost transfers. `TestAPaymentsBytesDoNotGrowWithTheNetworksAge` stays on the first rules too. Under the newest, a first payment grew by 10.4% with the network's age, and the test allows 10%.
- `TestMoney` plays the newest rules, where a payout has no head and so pays one fee less.

## Promises that were replaced

Each described how the old engine worked. The new words keep that for networks below version 4, or give the same result by refs.

| | The old words |
|---|---|
| D74 | A wallet signs one transfer for a ref, ever, and never above its fee limit; an error from `Send` means that nothing was sent. |
| E50 | A wallet saves each transfer in its store before it sends it, so ordering the same ref after a crash, a timeout or a double click gives the same payment. |
| E54 | No earlier transfer strands a wallet's later ones: the next payment sends any open one along, and a nonce whose transfer expired is filled with a payment of 1 to itself. |
| E55 | A payment with a `ValidUntil` is paid or provably rejected after that height, and a cancellation succeeds only if the payment is proven rejected. |
| E56 | After a rise of the least fee a signed payment stays `pending` and is never `rejected` for it, and a wallet with a fee limit signs it again at the same nonce. |
| E59 | Any number of goroutines or promises may send through one wallet at once, and each payment has its own random tag, so that no earlier payment's receipt passes for it. |

E55 asks a little more of the payer: a named ref is rejected only by a close, which a frozen account cannot send. In return the rejection holds on every machine and through every restore.
