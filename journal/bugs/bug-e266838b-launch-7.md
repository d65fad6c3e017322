# The explorer's Settings page gave a wrong interval and a wrong rule for keepers

launch-7, found by a model that tested e266838b and wrote none of the code.

**How it showed.** It called 50 ms "0.1 s", and said that signers wait for all keepers where two of three were enough.

**Cause.** Durations were rounded to tenths of a second, and the page never read the setting of copies.

**Fix.** Below a second it shows milliseconds, and it shows the copies.

**Test.** The finder's script holds in Chromium. The project has no test of its own for it yet.
