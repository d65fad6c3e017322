# A wallet's base node that was down took `final` back

**Found by** a tester of the clients, on real processes.

**How it showed.** `Check`, `Receipt`, `Lookup` and `quillway status` said `final`. The wallet's own base node was paused, and the same calls said `confirmed`, with no error, in Go and in TypeScript. To a poller that looks like a reorg.

**Cause.** A read that waits for no anchor gave the base node a second, and then went on without it. Any JSON-RPC error, such as Bitcoin Core's while it starts, also counted as "that block is not on the chain".

**Fix.** If the client may have shown the transfer's block as anchored or final, a read keeps asking the base node until its deadline. After a restart that is any block up to the saved token or height. Only the errors by which Bitcoin Core, btcd and the simulator deny a block count as an answer. The first version of this fix excepted only the error of a start, and a second tester showed the rest.

Paying still needs no base node. A repeated payment, and a base node that answers from an old disk, have [a page of their own](bug-clients-final-went-back.md).

**Test.** `TestABaseNodeThatIsDownTakesNoStatusBack`, `TestABaseNodeThatCannotAnswerDeniesNoBlock`, and their twins in `client.test.ts` and `replies.test.ts`.

**Cost.** While the base node is down, such a read of a transfer that has an anchor fails, where it used to say `confirmed`.
