# Why `cancel --all` still refuses needlessly in two cases

On a private network, `cancel --all` cannot prove that a former spender's last payment from a link has ended (scopes-1). Three other proofs were considered:

- **Its receipt.** Built and taken out: the command failed as before, since a former spender has no pass for the account.
- **The account's generation.** A former spender has that only on a gateway's word, so a lying gateway could get exit 0 for a live payment.
- **The order's `Ending`.** It is forgotten once the payment reaches its status, so the plain case has none.

The check also waits for the store of each account that the key has signed for (scopes-2). Going on without the lock was not tried: its holder may be about to sign again with that key.

Both stay known issues, since a needless exit 2 costs less than a wrong exit 0.
