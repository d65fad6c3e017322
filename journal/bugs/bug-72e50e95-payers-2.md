# `--ref $UNSET --dry-run` paid

- **Found by** a model that tested the command-line wallet, and wrote none of it.
- **How it showed:** The payout was paid under the name `--dry-run`, and the true run paid it again.
- **Cause:** A flag takes the next word, whatever it is. The fix of commands-13 saw only empty values.
- **Fix:** Every command refuses a value that is written as a flag, unless `=` joins it. So a payout that was paid under such a name can still go on.
- **Test:** `TestASlipOnTheCommandLineDropsNoGuard` and `TestAValueThatOnlyLooksLikeAFlagIsTaken`.
- **Cost:** A memo such as `--x` needs `--memo=--x`.
