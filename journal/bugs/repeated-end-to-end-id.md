# February's rent passed for paid

**How it showed.** January's pain.001 paid 500 USD with the `EndToEndId` RENT. February's had another `MsgId`, the same id, amount and receiver, and one new payment. The command printed `2 paid` and exited with 0, and the landlord got nothing. Only under a new `--ref`, on the same machine, did it add a note.

**The cause.** The id is the payment's ref, so the ledger pays it once. But accounts software need not keep it unique from one message to the next, and a bank would pay both.

| Option | Verdict |
|---|---|
| Put the `MsgId` in the ref | A file that is exported again after a crash would pay everyone twice. |
| Put the date in the memo, so that the ledger sees other terms | The receiver could no longer match the memo with an invoice. |
| Tell orders apart by `ReqdExctnDt` alone | Some software always writes one day in the past, for "at once". |
| **Stop, and ask** | Chosen. |

**The fix.** A machine notes the order that each id is signed from, and stops at one that comes in another. With no note, it stops if the chain shows the payment before the file's creation or its day. `--resent` says that they are the same payments.
A machine with no note still misses a repeat whose file was made and due before the first was paid. The chain has nothing that tells it from a rerun.

**Test.** `TestAnEndToEndIDThatComesInAnotherOrderDoesNotPassForPaid`.
