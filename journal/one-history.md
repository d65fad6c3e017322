# One reader for "where is this transfer?"

**The problem.** A transfer is in a gateway's memory, its index or its bucket. Eight files of `gateway` joined those by hand, as methods of an HTTP request, and five errors said that blocks were missing.
Each route had to know which of those a client may go past, and which it must wait for.

**Chosen.** `history.Reader` finds, lists and proves over all three. It asks its `Caller` how long to wait and how much memory to take, so admission stays in the gateway and the reader knows no HTTP.
`chain.Coverage` is any set of heights, and `chain.Missing` is the one error, with its blocks and its cause. The code was moved and not rewritten, so the gateway's tests and planted bugs still hold it.

A payment's steps were function values in a struct, among parsers and reads. They are now methods in `internal/gateway/submit.go`, in the order in which a payment takes them. Neither change was meant to gain speed, and neither was timed.

**What failed.** One planted bug survived the move. "Is this hole given up?" had become two uses of `Covers`, and the test reached only one. It now checks both.
