# A halted gateway said `nonce_used` and `expired` on the word of blocks that were not final

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Two blocks were signed at one height, and the gateway halted. A wallet sent again a transfer that the rival block paid, and was told to sign a new one.
Had the rival turned out to be the chain, the wallet would have paid twice.

**Cause.** `conclude` returned a refusal before it looked at whether the gateway had halted. Only the status `rejected` was held back.

**Fix.** A halted gateway answers `halted` for every transfer that its own blocks rule out.

**Test.** `TestAHaltedGatewayRulesNoTransferOut`.

**Cost.** While it is halted, a gateway says `halted` even of a transfer that a final block rules out.
