# Links, refunds and bank files

**The problem.** A shop could not ask to be paid, a refund named no payment, and no command spoke to a firm's accounts software. [The guide](../docs/billing.md) has what was built. All three stand on named refs, so none needed a rule.

## What a link's ref covers

| The ref is made of | Verdict |
|---|---|
| The whole link | A bill that is issued again with a later expiry is paid again. |
| A random id in the link | One more field, and the shop still needs a memo to match the payment. |
| **The receiver and the memo** | Chosen. Another amount under the same memo is refused as a reused ref. |

The amount counts the smallest unit, as in the HTTP API, so a link is read with no settings. The network comes last: with the memo last, a link that was cut short would be a good link for another bill.

## The cap on refunds

The sketch read the shop's history, and refused more than was left. Two machines can both pass that check, and it costs a shop its whole past.
Instead the refunds of a payment take numbered refs, and one is ordered only with the receipts of all before it. "Not found" needs no proof: if a gateway hides a refund, the wallet orders a ref that is used, and the ledger refuses it. The cost is one read for each earlier refund. The ref is thus taken, so the caller's own name, which makes a call repeatable, is hashed into the memo.

## ISO 20022

The one Go library that we found, moov-io/iso20022, is at v0.2.1 and holds types for the whole standard. We need about 20 elements, so `encoding/xml` reads and writes them. The guide's order, three statements from a devnet and the test's fixed one passed the standard's schemas in `xmllint`. The schemas are not ours to ship, so CI compares with that fixed file.

An order becomes a CSV payout in memory, with each row on its element's line. So every guard of a payout applies, and its errors name the right line.
The sketch took end-to-end ids from the payer's store. In the memo, they reach the receiver and any machine.

On four shared cores, with one signer, an order of 100,000 payments took 6.7 s to pay, and its statement 6.1 s (one run).

## Left

- pacs.008 between firms, and pain.002 for the status of each row. `--json` has those statuses.
- Two people cannot approve a pain.001, a link or a refund as an order, and `reconcile` reads only CSV.
- No command draws a QR code. The Python client has none of the three.
