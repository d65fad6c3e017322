# Freezes take turns

**The problem.** A signed unfreeze stays valid for ten minutes, wherever it lies. A later freeze must end it, though it may come from another machine that knows nothing of it, and the rules cannot change.

| Option | Why not |
|---|---|
| Note each order, and close it before the next | Another machine has no note. |
| The exact nonce, one at a time | One account in a block: a list of 5,000 takes almost three hours. And a freezer that also admits customers keeps losing the nonce, so an urgent freeze could starve. |
| Exact nonces in a row | My first guess. But if a later freeze takes the first of them, the rest become valid. |
| A life of a few blocks, which the later order waits out | Every freeze would wait. |
| **Numbered refs for each account** | Chosen. Rivals share a ref, and lists go side by side. |

Only the last was built and run.

**Which number is free** is the word of the gateway that has just proven the freezer's account. To ask them all would make a freeze wait for one that hangs. A gateway that is merely behind costs a round, since the ledger refuses the ref. One that lies, or a hole in every gateway's history, can have an old number used again. That freeze still takes effect, but ends no other.

**Who yields.** An order that loses its number cannot simply take the next, or an unfreeze that was only slow would undo the freeze that overtook it. The rival's claim tells which was signed later.

**Cost.** One more round trip before a freeze, and two requests for each earlier turn of that account. On four shared cores with 500 ms blocks, four lists of the same 5,000 accounts took 1.9, 3.0, 4.5 and 5.5 s.

**What stays.** A transfer has one ref, so an order with a ref of the caller's can take no turn. It would need a second transfer and fee, or a rule that lets a freeze name the account's last one. A lone unfreeze [has the exact nonce](exact-nonces-for-lone-orders.md) instead.
