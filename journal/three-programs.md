# Three programs in one node

**The problem.** A reader who wanted to know what a signer does had to read all of package `node`. The role was asked for on 28
lines, often indirectly, as in "is there an outbox?". Alarms had two boards, each with its own type, log lines and
gauges. And a missing head was fetched and checked by one set of functions if the disk had damaged it, and by another if the node had skipped it.

| Change | Before | After | Lines of product code |
|---|---|---|---|
| Each role is wired on its own page | 28 branches on the role | none; 43, 74 and 103 lines for producer, signer and gateway | +165 |
| Alarms are worked out when asked for | 2 boards | none | -86 |
| One way to restore, and one loop for heads | 5 calls of the chain that restored or recognised | 2, and 1 that checks certificates | -85 |
| Small repeats: following a change, history proofs, types | | | -71 |

So the code is easier to follow and hardly shorter. We searched these packages for functions and fields that only tests use, and found two functions and a logger.

**Roles.** We weighed an interface with a method for each difference. It needed a dozen methods, most of them empty for two roles in three. So a role
is a function that opens the shared parts, makes its own, and sets the hooks that it needs. `hooks.go` lists every point at which the roles differ.

**Alarms.** The plan was to keep one board. But a board must be told when a cause ends, and `history_gap` had already outlasted its gap once. Now each part
derives its alarms from its state, and the node joins the lists. The price is that the log looks only once a second, apart from the tracker's alarms, so it can miss a briefer one.

**Restoring.** Damage and gaps now share the request, the checks and the write. They keep separate searches. Damage is a short list, in which each item backs off alone.
A gap may be millions of blocks that nobody has, which must be sampled. With one search, one bad record could wait behind a year of gap, or a gap would flood the peers.

**Fetching heads ahead** went too. [Two overlaps](coming-back.md#an-old-chain-from-an-empty-disk) were built when a new node fetched every head since the genesis. Since
[the shortcut](shortcut.md) it fetches about 20,000 at most. Without them an empty node starts about a second later: `BenchmarkAge`, on a chain one day old and with two cores, took
5.2, 4.8 and 5.0 s before, and 5.7, 6.0 and 6.3 s after. We accepted that, since no head is now used before its certificate has been checked.
Older chains pay no more: [a later run](../bench/results/age.txt) took 12 s for a month and 61 s for a year, where earlier ones took 12 to 13 s and 68 to 84 s.

**Heights.** We looked for any of [the fourteen](../docs/architecture.md#heights) that need not exist, and found none. *Needed* comes closest, since it usually equals the goal. It stays because
it does not rise for an anchor that is only a few blocks ahead of a running node.
