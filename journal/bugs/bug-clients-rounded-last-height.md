# TypeScript rounded a transfer's last height

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** Go can sign a `valid_until` above 2^53, such as the greatest 64-bit number for "never". TypeScript threw a `RangeError` when it compared such a transfer with
another of its nonce, so it could not tell what had become of it. It took two transfers with different last heights for one payment.
A wallet that found one in a store that it shares with the command line would raise its fee with a rounded last height, and Go would call the first transfer `rejected` once the second was paid.

**Cause.** Both steps built the bytes again from fields, and `validUntil` is a number.

**Fix.** Both copy the transfer's bytes, and change only the fee. `validUntil` is still shown rounded, which no chain's height can tell apart.

**Test.** "a last height that a number cannot hold is neither rounded nor refused", in `vectors.test.ts`.

**Cost.** None.
