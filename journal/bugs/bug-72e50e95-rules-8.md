# After a fork, a signer that was far behind followed the other chain

**Found by** a model that tested the core's agreement, and wrote none of it.

**How it showed.** One signer alone kept a confirmed block. The rest went back to images and stopped waiting. The signer returned when their anchors were deep, took a snapshot, and voted with no alarm.

**Cause.** Before it skipped heads, a node looked for its last confirmed block under the head that it skipped to. Only gateways had a last confirmed block.

**Fix.** In every role the tip counts as one. A node whose tip is not there stops, and says that the chain has forked.

**Tests.** `TestASignerThatIsFarBehindStopsAfterAFork` and `TestAProducerThatIsFarBehindStopsAfterAFork`, in internal/node.

**Cost.** One more request. A signer or producer that was long away waits until some peer can give that proof, as a gateway does. With an empty `data` it needs none.
