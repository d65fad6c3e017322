# Each nonce needs a source at hand

A book had one number, `Settled`, below which every ref counted as known. It was raised by a publish, by an accept, and on networks that never had tags. An accept rested on the store that lay beside the book, and the number outlived that store. A tester paid refs twice in four ways with it.

Now `once.Sources.Unexplained` works out at each opening which nonces nothing explains: no entry, no record of the store, no published close, and no person's word for that very nonce. Sending, `Reconcile` and `Publish` all ask it. Go and TypeScript share its table of cases.

## Where the accepted ranges are kept

| Option | Why not, or why |
|---|---|
| New fields in `Checkpoint` | Users write their own `Book`, and one that drops a field it does not know would ask for ever. It also takes a new line in the file and new columns, which the last release cannot read. |
| Copy the store's refs into the book at an accept | Not every store can list its refs, and a rejection has no entry to copy. |
| **Entries under one reserved ref** | Every book already keeps them, atomically with the checkpoint, and a refounding drops those above its last block. Their transfers are stand-ins, so a reader of all entries must pass over them. |

A first draft noted all the unexplained nonces as accepted. But in a range that nobody can read, the store may hold transfers that the person counted on. Those nonces are noted apart, and lapse when the store loses them.

## Costs

- A wallet that accepted under e266838b is asked once more, since nothing shows whether that word counted on an old store. A first network that always had refs has no such store, so there the word stands.
- So is one with no store whose book was published under e266838b and has been refounded since. The close may be one of the wrong ones.
- A wallet that stops reads its whole book first, to look for a close that e266838b saved without a note.
- Publishing on a refounded network costs a fee for each named ref of the earlier one. A machine with no record then leaves a paid ref pending, since nothing shows its terms.
- Nothing changes for an account on a network that was founded with refs and has no hole.

`Settled` is still written, for wallets of e266838b that share a book in PostgreSQL. An accept no longer raises it, so they stop where the new ones go on.

TestNoPastHasADecidedRefPaidAgain plays 157 pasts of up to eight steps: pay, pay elsewhere, cancel, switch, refound, accept, publish, share, lose the store, lose the book.
