# The Python client hid that it might have paid, and had three more of the other clients' bugs

**Found by** a developer, who read the Python client against every bug that had been fixed in the Go and TypeScript clients.

**How it showed.**

- A gateway took the transfer, and then denied its receipt. The client ended with a traceback and exit status 1, as it does when nothing was sent, and named no transfer. A script that ran it again would pay twice. That is the sibling of [clients-7](bug-clients-7.md).
- A gateway's HTTP status line went to the terminal as it came, with any escapes, as in [clients-9](bug-clients-9.md).
- A reply was bounded in bytes but not in values, as in [clients-4](bug-clients-4.md). 16 MiB of JSON can hold five million objects.
- A gateway that dripped its reply held the client for as long as it liked, as in [clients-11](bug-clients-11.md).

**Cause.** `pay` let every error through unchanged, and its only timeout was the socket's, which starts again with each byte.

**Fix.** A failure after the transfer has left gives exit status 2, with the transfer's id and bytes. Errors are printed in plain ASCII. A reply may have 131,072 values, and the command ends after five minutes.

A tester of that fix found that a failure to print, as on a full disk, still gave status 1 after a payment, and that `SIGTERM` named no transfer. Another found that a second signal, just after the first, gave status 1 too. The status now follows from whether the transfer has left, and not from the kind of error.

The other bugs have no sibling here. The client has no store, read token, stream, batch, payout or second gateway, and its integers have no limit. It already follows no redirect, and stops at unknown rules.

**Test.** `TestThePythonClientFailsSafelyAtAHostileGateway`.

**Cost.** The command's deadline needs a system with `SIGALRM`.
