# A run of changes raised an alarm on healthy nodes

**Found by** a model that tested currencies, and wrote none of the code.

**How it showed.** After twelve rises of a supply, a payment waited nine base blocks for its anchor, and every node raised `finality_lags`.

**Cause.** Each switch needs an anchor of its own, and the alarm ignored that those were landing.

**Fix.** There is no alarm while the last anchor is a switch's, and under six base blocks old. The guide gives the delay. An anchor that passes switches was not built, since it would change what every checker of finality does.

**Test.** `TestARunOfSwitchesIsNoLagOfFinalityWhileTheirAnchorsLand`.

**Cost.** The delay stays. A producer can stretch it to five base blocks a switch with no alarm, though `QuillwayAnchorsLagging` shows that.
