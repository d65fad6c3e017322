# A payment that was given 7 s was made after the phone had slept

- **Found by** a model that tested e266838b and wrote none of the code (phones-11).
- **How it showed:** It was ordered with no signal, and signed a minute later with a fresh deadline.
- **Cause:** Its time was counted by the monotonic clock, which stands still in a sleep.
- **Fix:** Each span of a payment's life goes by whichever clock has run further, in Go and TypeScript.
- **Test:** "counts the time that its device has slept" in retries.test.ts. Go cannot make a time whose two readings differ, so it has no test.
- **Cost:** A wall clock that is set forward ends open payments early.
