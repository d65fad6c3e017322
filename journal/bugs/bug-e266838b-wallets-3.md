# Publishing on a refounded network had other machines pay its old refs again

A model that tested e266838b and wrote none of the code found it, as wallets-3.

**How it showed.** `reconcile --publish` published 0 refs and lifted every stop. A spare machine then paid the earlier network's rent again.

**Cause.** Publish left out each ref that had a ref transfer in the book, though an entry at height 0 is not on this chain.

**Fix.** It closes those refs too, and ends with a new memo, `carried below N`. Where the account opened fenced, the old memo is not believed.

**Test.** TestPublishingCarriesTheEarlierNetworksRefsOver and TestTheLastReleasesWordOnARefoundedNetworkLiftsNoStop.
