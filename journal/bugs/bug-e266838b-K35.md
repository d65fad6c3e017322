# An unfreeze's webhook overtook its freeze's

- **Id:** K35, which [the journal of e266838b](refused-webhooks.md) admits.
- **How it showed:** An endpoint refused a freeze and took the later unfreeze. Once it was mended it got the freeze, and so ended with the wrong state.
- **Cause:** Each refused entry went to a line of its own, and any later webhook was tried in its place.
- **Fix:** Once a freeze, an unfreeze or an admission is set aside, the holder's later ones join that line. None is tried ahead of another. The folder's format is as it was.
- **Test:** `TestNoFreezeOrUnfreezeOvertakesAnother`, with a power cut.
- **Cost:** A refused webhook of those three types holds up the account's later ones of those types, which is an exception to "holds up no other". The alternatives were to drop the stale one, which breaks "at least once", or to repeat the later one, which an endpoint drops by its id.
- **Open:** Payments still overtake a refused one, since they add up in any order, and one bad memo would otherwise stop an account's deposits. A payee is not told when a hold runs out: a return does not name it, so the notifier would have to keep every open hold.
