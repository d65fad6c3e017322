# A Go wallet kept its caller's memo, and paid with another payment's

- **Found by** a model that tested e266838b and wrote none of the code (wallets-2).
- **How it showed:** A program built its memos in one buffer. A retry was signed anew with the buffer's later text, was paid, and returned `ErrRefReused`.
- **Cause:** An order outlives its call, and shared `Memo` and `Pocket` with the caller.
- **Fix:** `SendAll` copies both. A retry with other terms seemed able to pay an open order that had yet to be signed. A planted bug showed that check to be idle, since admission signs every order, and it was taken out.
- **Test:** `TestAnOrderSharesNoMemoryWithItsCaller`.
- **Cost:** One copy of each memo.
