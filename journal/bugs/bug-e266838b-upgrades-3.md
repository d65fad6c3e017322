# An account with old payments that had no ref could never be published

A model that tested e266838b and wrote none of the code found it, as upgrades-3.

**How it showed.** The Python client refused every named ref, and told its user to publish from a store that never existed.

**Cause.** Nothing let an owner say that a payment had no ref.

**Fix.** `reconcile --publish` lists such payments, and takes `--no-ref ID` or `--no-ref rest`; the libraries take `hadNoRef`. A bare accept still lifts no other wallet's stop, since it is said of one wallet's orders, and nothing on the chain tells the two cases apart.

**Test.** TestPaymentsThatHadNoRefAreNoObstacleToPublishing.
