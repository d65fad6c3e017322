# One function gives every verdict

**The problem.** The Go client rejected a payment in ten places, and TypeScript in as many. Each knew a part of the rules. One believed a claim that had no receipt, one took any terms for the payment's, and one took a skipped row for a rival from before the fence. Two more ran afterwards, to take rejections back.

**The design.** `once.Judge` takes a *subject*, which says what kind of payment it is, and *evidence*, which only receipts and a proof of the sender can supply. It cannot fail. The clients only gather evidence, the cheapest first: the account, the ref's user, a span from the transfer's claim, a span from a proven claim below its nonce, and the nonce's user. Both languages play one table of 26 kinds of evidence against 8 kinds of subject.

**What was weighed.**

| Question | Options | Choice |
|---|---|---|
| Where may a span begin? | A claim with a good signature; a claim with a receipt; the opening | A receipt. Signatures are forgeable under a stranger's policy, and the opening costs the account's whole past. |
| A tagged transfer has lost its nonce to a seizure, and the account is fenced. Which came first? | Read the account's past; go by the block's rule version; always doubt | `Check` goes by the rule version, and otherwise stays pending. A wallet has its book, and looks. |
| Should `Submit` withhold `fenced`, as `Check` does? | Yes; no | No. A co-signed order has no ref, and its owners need an end. The manual says that `Submit` speaks only of the bytes. So the subject says whether it may hide a ref. |

**A wrong guess.** The claim of a confirmed row seemed as good as any. But the rows of a bulk transfer with an exact nonce claim height 0, from which earlier receipts could make up the count. So only a claim with a height is used.

**What is left outside.** The engine for rule versions below 4 still rejects an expired transfer by itself.
