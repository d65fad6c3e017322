# A stream asked again for ever at a hole that every gateway had given up

**Found by** a tester of the clients, on real processes.

**How it showed.** `Events` from a block that was declared lost gave no event and no error, in Go and in TypeScript. Only `OnError` was told.

**Cause.** A gateway names a hole with `unavailable`, which is worth asking again, since another gateway may have the blocks.

**Fix.** A hole that is declared lost counts as a refusal. Once every gateway in a row has refused, the stream ends with the last problem, which names the hole.

A tester found a flaw in the first version, which counted refusals and not gateways. While a restarting gateway was skipped for its `Retry-After`, another's hole counted twice, and ended the stream. Each gateway now counts once.

**Test.** `TestAStreamEndsAtAHoleThatEveryGatewayHasGivenUp`, and its two twins in `replies.test.ts`.

**Another flaw of that fix,** seen by a tester on real processes: the error named the last gateway's hole, so a caller that went on after it skipped blocks that another gateway had. It now names the hole that ends first:
`TestAStreamNamesTheHoleThatEndsFirst` and its twin.
