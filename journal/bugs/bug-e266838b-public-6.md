# A link with sorted fields was paid when cut short, and again when whole

- **Found by** a model that tested e266838b and wrote none of the code (public-6).
- **How it showed:** `memo=invoice-7` was paid, and then `memo=invoice-77`.
- **Cause:** Readers relied on `chain` being last, and did not check that.
- **Fix:** Go and TypeScript refuse a link that does not end with `chain`.
- **Test:** The vectors of client/testdata/links.json.
