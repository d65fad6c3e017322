# Clients that take no gateway's word

**The problem.** A wallet acts on three answers: paid, never, and not known. A false "paid" gives goods away, and a
false "never" makes the sender pay again. A gateway can say either for free.

**Replies only say which proof to ask for.** "Paid" is a receipt. "Never" was harder. A balance proof that shows the
nonce used is not enough, since this very transfer may have used it; so the client finds the nonce's user in the
account's history and proves that one. Expiry is a balance proof at or after `valid_until` with the nonce unused.
Accounts are not sorted, so an account that was never paid has no proof, and its transfers stay pending. We left
that, because a wallet signs nothing that its proven balance does not cover.

**A timeout is an outcome, not an error.** Callers retry errors, and a retry that signs again pays twice. So an error
means that the call sent nothing, and a ref makes even a blind retry safe. The command line makes up a ref, and keeps
it on disk until it has printed the result.

**Naming the rows of a payout.** A line number moves when the file is sorted. A hash of the row pays a corrected
amount as well as the wrong one. A hash of the file pays everyone again when one row is added. A row is therefore the
payout's name, its receiver, and its count among that receiver's rows, and a row whose amount changed stops the run.

**Bulk is proven a block at a time:** one receipt for the header, then the block's transfers against its root. The
threshold of 100 transfers to a receipt is an estimate, not a measurement.

Measured at 94d8443, once, on a default devnet (2 s blocks) and a 32-core machine with a load average near 100:
`send --csv` paid 100,000 rows in 31 s, with 5.4 s of CPU. One batch of 8,192 is in flight at a time, so a single
sender gets at most one batch into each block. The same file from another account, killed five times (after 0.5 to
7 s) and then finished, left that account's nonce at exactly 100,000. Its store was 44 MB.

**What failed.** A read token cannot be checked, so a gateway can hand out one from the future. The first defence
dropped the token after a whole lap of gateways had failed. A test with a gateway that also swallows transfers hung
in both languages: the honest gateway refused the token, the liar then "succeeded", and no lap ever failed. The steps
of a payment now never send the token. They need none: a balance proof older than a block already proven is refused.

The verifier's memory of switch blocks first compared only their hashes. On rereading it we saw that a gateway could
then spoil a known switch's certificate, and the client would keep a receipt that convinces nobody else. It is now
among the shared vectors.

Eight checks in the Go client were removed one at a time (the receipt's id, the block's root, a stale balance, an
unproven rival, unproven expiry, reading the store, reading it again after a failed write, the cursor). A test
failed each time.
