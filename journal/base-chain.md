# One follower for two base chains

**The problem.** The base chain is simulated, but must be replaceable by a Bitcoin node without any rule
knowing. Stacks once stalled for five hours when an RPC error in the middle of a reorg damaged its databases,
so a source that fails at the worst moment had to be harmless.

**What a source hands over.** A source could return parsed operations, or raw blocks. With parsed operations
there would be two parsers, and the follower would have to believe the source about burns and about what a
block leaves out. So the simulator mines real Bitcoin blocks, and a source is four methods that move bytes.
Only this was built.

**The copy on disk.** A fork must be an immutable value, reach back to the genesis, and take no more memory
as years pass. Three ways were weighed, and only the last was built:

- Pebble. It treats a failed write as fatal to the process, and a fork would need a snapshot with a lifetime.
- An index in memory. Simplest, but it grows for ever.
- One append-only file whose records link to their parent, to a distant ancestor, and to the previous record
  in their hash bucket. A fork is then just its tip, a reorg of any depth writes nothing but new blocks, and
  there is no index to disagree with the data. Damage has one cure: fetch again.

`BenchmarkYear`, on 52,560 blocks of three anchors each (one run, on a busy machine): 0.8 MB held, 0.23 s to
open and check the whole file, 6 µs a block in order and 76 µs scattered. The time to open does grow with the
chain.

**Regtest.** btcd's own `generate` takes all of its mempool, so it cannot make a fork that lacks the anchors,
or land a commitment late; and on regtest btcd deletes its chain whenever it starts. Giving the simulator's
miner btcd as its mempool solved both, and left one implementation of every fault.

**The wallet** remembers nothing about what it sent. It reads the chain and the mempool before each payment,
which costs a few calls and leaves no state for a reorg or a lost reply to spoil. With one coin, a commitment
would spend an anchor's change, and a fork without anchors could hold no commitments either; hence a coin for
each kind of operation.

## Suspicions that were settled

| Suspicion | Outcome |
|---|---|
| A bidder burns for a height that has passed, after a restart. | [Fixed](bugs/bug-realparts-4.md). |
| Rivals are kept by hash alone. | [Fixed](bugs/bug-finality-rival-by-hash.md). |
| A stranger's claim of a height stops a node's probes. | [Fixed](bugs/bug-finality-false-claim.md). |
| A failed read raises `final_dropped`. | [Fixed](bugs/bug-finality-false-final-dropped.md). |
| A hole in the simulator's last line stops it from starting. | [Fixed](bugs/bug-finality-hole-in-last-line.md). |
| Replays fill a producer's room in the simulator. | [Fixed](bugs/bug-finality-replayed-posting.md). |
| `blocks_missing` comes and goes. | [Fixed](bugs/bug-finality-flapping-alarm.md). |
| Bids and anchors stay stuck behind a low fee. | [Fixed](bugs/bug-finality-stuck-fees.md). |
| Bitcoin Core refuses commitments. | [Fixed](bugs/bug-finality-burn-limit.md), though not run against Core. |
| A new node finds no peer if the founders are gone and no producer bids. | True, and the guide was wrong. Nothing that such a node has names a living peer, so [the guide](../docs/operate/change-signers.md) now says to name one. |
| A producer cannot post after a restart if its Bitcoin node is pruned. | True by design, since the wallet keeps nothing on disk. An empty node needs every block since the genesis too. [The guide](../docs/operate/bitcoin.md) now says which blocks to keep. |
| The systemd unit makes a `--history` folder elsewhere read-only. | True, and meant. [The guide](../docs/operate/found.md) now names `ReadWritePaths` for it. |
| S3 credentials from a file are read only once. | No bug: `TestNewCredentialsInTheirFileNeedNoRestart` passed with no change. |
