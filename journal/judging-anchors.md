# Judging anchors

**The problem.** "An anchor is valid if it extends the last valid one" cannot be decided from the anchor. It
takes heads, which a new node lacks, a healthy node often lacks for a few milliseconds, and a forger may withhold.

**Heads are followed downwards.** Fetching forwards from the last valid anchor shows only the peer's own chain: if
that misses the anchor, nothing is learnt about the anchor. Going down from the anchored hash, each head is vouched
for by the one above, no signature is checked, and the walk ends by saying where the chain forks, which is the
question for rivals too. So one mechanism serves both. A proof against the header's history root would be shorter,
but a forger chooses that root freely, and nodes using it could disagree with nodes following parents. Only the
walk was built then; [the shortcut](shortcut.md) later added proofs, and dealt with that.

**Cut off, or lied to?** The first version halted a node whenever an anchor's heads had been missing for 5 s. Reading
the gateway's code showed the flaw: the small side of an ordinary partition sees just that, and a halted gateway
shows only what is final, which is older than what its clients had seen. The two cases can be told apart. An honest
anchored block is held by the quorum that signed it, so if another quorum says that it lacks the block, somebody
lied. Only then does the node halt; otherwise it raises `heads_missing`, commits nothing new, and keeps its state.

**An anchor just ahead.** Refusing every block until its heads are in would pause a node that is a moment behind.
Committing then is no worse than having seen the base block a moment later, so a node that has judged all earlier
anchors goes on, for at most 8 blocks' distance and 5 s. Its View leaves out that base block until the anchored
block is committed, so two gateways that show the same base work say the same about anchors.

**A forger who leaves.** An anchored forgery stays on the base chain for ever. Running nodes dismiss it once they
see its heads; a later node would wait at it for ever. So nodes keep those heads, up to 2 MiB for a rival, and serve
them. A forgery whose heads nobody ever saw still stops new nodes: the base chain alone cannot say which of two
well-certified anchors is the false one.

**What an anchor costs.** `BenchmarkAnchor`, which is in c750059: 500 anchors in a base block, one run on a busy machine:

| Anchor | µs |
|---|---|
| Honest, with the certificate that the chain already checked | 3.2 |
| Junk with too little weight | 0.9 |
| Junk whose signature is not in the group | 50 |
| Junk with a real signature of something else | 1,264 |

The first row made us think that a restart could judge all of history again, with no list of valid anchors on disk;
[it cannot](coming-back.md#a-restart). The last is one
pairing, and we found no way round it for a height that is not final: capping the checks in a base block would let
junk crowd out the real anchor. Its poster pays the base chain's fee, and it delays anchors, never confirmations.
At final heights, where an anchor can only be evidence, a base block got four checks. [There was a way round it.](hostile-anchors.md#junk)

**Planted bugs.** Of 22 planted in this package and in `catchup`, the first tests missed 7. Tests were added for all
7, and one of those found a real bug (bugs.md).
