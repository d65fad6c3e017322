# One gateway's wrong date closed `notify add`

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** One gateway of two misdated its status, and ten of ten new accounts were refused.
- **Cause:** The first gateway's unproven date was believed.
- **Fix:** All are asked at once, and one that agrees with the clock is enough.
- **Test:** `TestTheClockIsWrongOnlyIfNoGatewayAgreesWithIt`.
- **Cost:** A request to each gateway for a change. A gateway that lies to match a wrong clock gets it passed, as the first one already could.
