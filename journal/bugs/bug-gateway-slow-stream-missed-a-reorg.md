# A stream that lagged was not told of the reorg of an anchor that it had shown

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A client read slowly, so a block was anchored before its stream had sent it, and its transfers came as `anchored`. A reorg then dropped that
anchor's base block. The client got no `reorg`, on that connection or on resuming anywhere.

**Cause.** A stream compared forks only when it had caught up, and only with the fork of the last time that it had. Its ids named that older base tip too, which the reorg had kept.

**Fix.** Before a stream shows a block as anchored, it takes that fork for the one that its client knows, and sends any `reorg` that is due.
At first that left a client without the anchors of a fork that was dropped and came back while its stream lagged. They are now sent again.

**Test.** `TestAStreamThatLagsHearsOfTheReorgOfAnAnchorThatItShowed`, `TestAStreamThatLagsHearsAgainOfAnAnchorWhoseForkCameBack`.

**Cost.** A stream that lags can get a `reorg` between two transfers of a block, as a resumed one could.
