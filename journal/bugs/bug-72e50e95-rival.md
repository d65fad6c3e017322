# Clients called a rival of a final block final

**Found by** a model that followed [leads about gateways](../suspicions-about-gateways.md). It was shown in a test, and not on real processes.

**How it showed.** A client proved a payment final. Its gateway then showed another certified block of that height, with an anchor six deep, and the client called that final too. It takes 70% of the keys and a gateway.

**Cause.** The base chain buries any anchor. The clients compared a block with the final one that they keep only if the base node had not borne its anchor out.

**Fix.** Receipts, bundles and empty blocks' settlements all become final through `admitFinal` (`FinalBlock.admit`). The proof's gateway must give a path between the anchored block and the kept one, whichever is higher.
A wait also gave one receipt's status to all of its transfers of that height. It now goes by the block's hash.

| Option | Why not |
|---|---|
| A path only for blocks below the kept one | A higher rival would pass, and replace it. |
| A plain path to the higher block | Liars can sign a history with both the kept block and a rival of its parent. So the path's left siblings must also give the lower block's own history root. |
| Asking all gateways until one has the path | None has one for a rival, so a liar could hold up a call for good. |
| Refusing a gateway whose path is `unavailable` | An honest one may have lost old heads, and payments would stop there. Its proof counts as anchored. |

**Tests.** `TestARivalOfAFinalBlockIsNotFinalThoughItsAnchorIsBuried`, `TestATreeGrowsOnlyFromItsOwnFirstLeaves`, and those of `client/rival_test.go`. TypeScript's are in `final.test.ts` and `client.test.ts`.

**Cost.** One more request for each final anchor other than the kept one. A backlog of `Incoming` makes them one after another.
If no listed gateway has the path from an old kept block, nothing new becomes final until one does, or the cache's final block is deleted. A liar could claim such a hole, so it earns no exception.

## What is left

- A client that has proven no block final since the fork cannot tell which anchor came first. If it takes the rival, it refuses the true chain until its kept block is deleted. Clients that share a cache read that block only at their start.
- `verify`, the Python checker and the libraries' offline checks ask no gateway. A true receipt and a rival's look the same beside a kept block of another height, and the liars choose the height. `verify` prints this among its assumptions.
