# With a slack of 2 s, a censor let a payment of 12 s expire and kept its turn

forfeits-1. Found by a model that tested the changes since e266838b, and wrote none of the code. That release did not have it: the ceiling for an outage's aftermath brought it.

**How it showed.** With blocks of 100 ms and the default slack, after an outage of 30 s and in a flood, the payment expired and no gateway complained. That breaks N29.

**The cause.** [The bound on a censor](bug-e266838b-K33.md) was seven slacks, so 14 s here, and the payment's clock stops after 10.9 s. By arithmetic `--quick` fell short too: a block that is dated 5 s ahead stops that clock after 6.4 s.

**The fix** is in `hold.go`, which [bounds the time in seconds too](../a-censors-time-in-seconds.md). The pause in complaints after an outage has the same bound.

**The tests:** `TestNoBacklogLetsACensorRunASafeDeadlineOut` over ten paces, and `TestAnHonestDrainKeepsSevenSlacksWhereNoDeadlineGainsByLess`. Three tests at the default slack demanded the 14 s, and now demand the new bound as exactly. `TestASuccessorThatWorksABacklogOffIsNeverComplainedOf` has a steeper drain, and its old one is played in proportion at the pace of `--quick`.

**Beside it,** the same model saw that `isFencedOut` asked about the window's top height, which is one above a wiped signer's fence. In a window of 16 a turn's own blocks stop two short of that, so the signer could not vote and did not say so. It now asks about the highest that they reach: `TestAWipedSignerThatIsFencedOutOfTheWidestWindowTellsTheProducerAtOnce`. In a narrower window it can vote at the top, as before.
