# Rows of a bulk transfer passed for paid

Both were found by reading, and shown on paper.

**Skipped rows were hidden.** A bulk transfer has the same id before and after a block has said which of its rows are paid. A gateway may answer a repeated part with `ref_used`, and give no receipt by its id. The Go client then proved the part by its ref, saw its own id, and kept the bytes as they were signed, in which no row is skipped. `order submit` counts from those. One gateway could do that at will. The outcome now takes the block's bytes, as TypeScript's did already: `TestAPartThatIsFoundByItsRefShowsItsSkippedRows`.

**Other rows counted as the same terms.** Two transfers with one ref are one payment if they have the same kind, receiver, amount and memo. Every bulk transfer is of 0, to its sender, with no memo. So `Submit` and `Check` called one confirmed when another, with any rows, had used its ref. Wallets give each a new ref, so this took a bulk transfer or an order that was made by hand. Both clients now compare the rows too: `TestABulkTransferIsNotPaidByOneWithItsRefAndOtherRows`, and `bulk-vectors.test.ts`.
