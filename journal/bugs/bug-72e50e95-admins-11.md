# TypeScript rounded a huge `valid_until`

- **How it showed:** `history` gave 4611686018427387904 for a transfer that had 4611686018427387905.
- **Cause:** `JSON.parse` rounds above 2^53, and so did the reader of a transfer's bytes.
- **Fix:** Both read the field from the bytes. It stays a number where that is exact, so programs that compare it with 0 still work. Above that, `Transfer.validUntil` is a bigint. In `history` and events it is a decimal string, since a bigint there would let any payer make a service's `JSON.stringify` throw.
- **Siblings:** An order's description shows its exact nonce. A number above 2^53 is refused wherever it would be signed. Amounts were always bigints, and no chain reaches such a height.
- **Test:** "no number of 64 bits is rounded", which replaces the script.
