# After one old hole, `cancel` never worked again, and a paid order could stay `pending`

**Found by** a tester of the clients, on real processes.

**How it showed.** Both gateways had lost blocks 64 to 127, or kept only recent blocks. Hundreds of blocks later, `cancel` of a new payment ran into its timeout and signed no rival, and `status` of an expired one did the same.
An order that had been paid at a higher fee was `pending` for ever when it was repeated.

**Cause.** Such a gateway rightly answers `unavailable` for a transfer that it cannot find, since the transfer might be in the hole. The clients asked again until their deadline. They never went on to the proofs that need no old
history: the sender's balance, and the recent transfer that used the nonce.

**Fix.** In Go and TypeScript, a search for a receipt or for the user of a nonce now ends after a round in which a gateway said `unavailable` and none gave a good reply. The client then looks for those other proofs, as it does after `not_found`.
So a liar's false "confirmed" no longer holds a payment at such gateways either. If the nonce was used in blocks that cannot be read, `Check` still waits for them, and ends with an error.

A tester of that fix found that the search for a nonce's user stopped at the first hole. It now goes on below it.
Another tester found that it still stopped if the last gateway of the round kept no history, since only that gateway's answer was looked at. A hole with blocks below it now goes first.

An id alone proves nothing, so `Lookup` and `Receipt` of an unknown id still wait until their deadline.

**Test.** `client/oldhole_test.go`, and "decides new transfers at a gateway that has an old hole" and "explains a nonce that was used before a hole" in TypeScript.

**Cost.** A transfer that is refused as `unavailable` has the client ask for its sender's balance too.
