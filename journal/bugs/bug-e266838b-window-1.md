# An empty node never caught up while one turn had lasted long

window-1. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** With quick blocks and the only bidder down, one turn lasts for good. Once it was 17 minutes old, a wiped signer stayed at block 0, and logged "skipped old heads" with ever lower heights. So did the bidder when it came back.

**Cause.** A snapshot needs the mandate of its turn, which only the turn's first head carries. A node that had skipped that head went back by one anchor, threw its heads away, and tried again. Peers' next snapshot came first, and set it back to the start.

**Fix.** The node fetches the mandate alone, and the going back is deleted. A mandate proves itself, and the snapshot's head names its turn and epoch.

| Where it could come from | By itself |
|---|---|
| A new call for the mandate at a peer's tip | One round trip, even if no node in reach has the first head. But buckets and the release before cannot answer, and the turn may have just ended. |
| A search among the heads, 64 at a time, by doubling steps back and then by halves | Works with those, in about 30 round trips for a turn of a month. Each step's certificate is checked, so liars cannot steer it. But only the heaviest signers and the buckets keep old heads. |
| Going back to the turn's first head at once | It needs that search anyway, and then fetches 50 million heads for a month. |

The node tries the first, and then the second. Its copy may have another certificate or cause than the block's, and no rule reads those.

**Test.** `TestAnEmptyNodeCatchesUpHoweverLongTheTurnHasLasted`. `TestANewNodeSkipsOldHeadsAndCanLetTheNextDoSo` demanded the step back, and now demands that there is none.
