# Three more amounts were paid short

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** A file cut inside 1200 paid 12, `12,50` before a ref paid 12, and `1.200` dinars paid 1.2.
- **Cause:** None counted as a doubt.
- **Fix:** Each does, and a total that fits settles it, unless the total fits both readings.
- **Test:** `TestAnAmountInDoubtIsPaidOnlyWithItsTotal`.
- **Cost:** A file with no last line end needs a total.
