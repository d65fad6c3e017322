# A keeper was let go on a census that could be days old

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** The keeper that stayed had just lost an old object. `submit` passed, the other bucket was deleted, and 9 of 38 final payments were nowhere.
- **Cause:** One round of the census after a start counted for good.
- **Fix:** The question that `submit` asks starts a quick round, and the keeper calls nothing whole until that ends. A round then counts for eight times as long as it took, or 3 s, since anybody may ask.
- **Test:** `TestARecountFindsWhatWasLostSinceTheLastRound`, `TestAKeeperThatHasNotLookedAtItsBucketLatelyCallsNoneOfItWhole`.
- **Cost:** With a long history the first `submit` is refused, and must be run again once the round is over. A stranger can keep a quick round going for a ninth of the time.
- **What is left:** A round finds objects that are missing or short, but not changed bytes. So the guide says to keep the old bucket for a round of the scrub.
