# One gateway's wrong date closed `notify add`

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** One gateway of two misdated its status, and ten of ten new accounts were refused.
- **Cause:** The first gateway's unproven date was believed.
- **Fix:** All are asked at once, and [only a proven date counts](bug-72e50e95-keeping-2.md).
- **Test:** `TestAnAddressChangesHandsOnlyIfTheNewestProvenBlockAgreesWithTheClock`.
- **Cost:** Two requests to each gateway for a change.
