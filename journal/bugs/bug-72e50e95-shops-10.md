# Mending an earlier holder's url took the address from its present holder

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** Ana's url was mended as the guide said, and Bo's next deposit went to her.
- **Cause:** Every `add` began a new period.
- **Fix:** With `--same-holder`, a row with an earlier holder's ref changes only that holder's url, and the guide says to use that. A plain `add` must still hand the address back, since its row is the very one that a hand-back has.
- **Test:** `TestMendingAnEarlierHoldersURLLeavesTheAccountWithItsPresentHolder`.
- **Cost:** None.
