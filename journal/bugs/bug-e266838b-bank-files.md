# A bank file's charges were ignored, and its day was the machine's

Found by a model that tested e266838b and wrote none of the code.

**How it showed.** A pain.001 with `ChrgBr` of `CRED` was paid in full, and the payer bore the fees. A server in UTC paid a Mexican firm's file for the 31st on the evening of the 30th.

**Cause.** The element was not read, and a date with no zone took the machine's.

**Fix.** `CRED` is refused, since to lower each amount by a fee that may change would make one id two payments. A date takes the offset of the file's `CreDtTm`, or else the machine's zone. If that is UTC only because nobody set it, the date must have come everywhere, or where the file was made. The error names `TZ`.

**Cost.** On such a server, a file that was made earlier and shows no zone waits until 12:00 UTC of its day, or for `TZ`. A machine that is set to a zone other than the payer's is still believed, if the file shows none.

**Tests.** `TestAnOrderWhosePayeesBearTheChargesIsRefused`, `TestTheDayOfExecutionIsThePayers`.
