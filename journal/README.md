# The journal

One entry for each decision: the problem, what was tried and measured, and what failed. Figures are as they were on the
day; [the current ones](../docs/performance.md) are elsewhere. [Bugs](bugs.md) lists what the tests, drills, simulator
and audit found. [The records](../bench/results/README.md) says which tables have their raw results kept, and which do not.
The last section says what became of [the losing designs](#the-losing-designs).

| Agreeing | Chosen |
|---|---|
| [The rules as a machine](rules-as-a-machine.md) | A pure step that first learns and then acts, and cannot send before it saves. |
| [Three voting steps](three-steps.md) | Pledge, lock and sign, since with fewer a height can stall for good; and the model that shows it. |
| [BLS](bls.md) | A sum of votes with a bitmap, for its size; and what a forger makes that cost. |
| [The interval](interval.md) | A block every 2 s, empty or not; half a second for those who want it. |
| [Clocks that jump](clocks.md) | Dates wait for real time, and signers keep the pace by elapsed time. |
| [Gathering votes](gathering-votes.md) | Sixteen tellers, over all to all and over the producer alone; and what a forger costs. |
| [Hand-off](hand-off.md) | Where its seconds go: an heir that has the backlog, small chunks, and no turn for a convicted producer. |
| [Hostile producers](hostile-producers.md) | Judge a producer by what wallets are getting; what the first design and a draft of the second got wrong. |
| [The vote journal](vote-journal.md) | A serial number in every sector, so that one fsync tells a torn write from damage. |
| [Changing the rules](upgrades.md) | A version in the settings, a roll call first, and old software that stops. |
| [Changing the signers](changing-signers.md) | Proposals that are checked offline, and a roll call of the new set first. |

| Settling | Chosen |
|---|---|
| [The base chain](base-chain.md) | Raw Bitcoin blocks from both sources, kept in one append-only file. |
| [Adoption](adoption.md) | A reorg's orphaned blocks are kept as they are, and not replayed. |
| [Sortition](sortition.md) | The lower median of six burns; copies and order count for nothing. |
| [Anchors that an outsider posts](hostile-anchors.md) | One reader of a transaction, no skipped switch, final only on a trusted base chain, and a place for each standing producer. |
| [Starting on an old chain](shortcut.md) | A link in place of the heads between two anchors, and one verdict when a history root lies. |
| [Judging anchors](judging-anchors.md) | Follow heads down from the anchor, and halt only when somebody must have lied. |

| Moving transfers | Chosen |
|---|---|
| [Owed and spare](owed-and-spare.md) | In full blocks a producer answers for a promised rate that each gateway picks, and not for the queue. |
| [The pool](pool.md) | No gossip: the gateway remembers and resends, and only stranded transfers are evicted. |
| [Checking signatures](checking-signatures.md) | A batch equation with one term for each sender; eight lanes where there is IFMA, with the library as judge. |
| [Spreading blocks](spreading-blocks.md) | A tree with repair, over erasure-coded shards; a deeper one when the producer is busy; relays drawn by weight. |
| [The ceiling](ceiling.md) | What stands between 70,000 and 200,000 a second, the pool's lock, a gateway's collector, and half-second blocks. |
| [Sizing blocks](sizing-blocks.md) | A window on what a quorum has checked, over a budget learnt block by block, and blind to how long signing took. |
| [Sharing between nodes](sharing-between-nodes.md) | Strangers pay for the time that they take; listed gateways go first, with the last eighth kept for the small. |
| [A payment in one request](one-request.md) | A tag, a remembered account and the proof in the reply; one queue for each gateway. |
| [Cut off, and after an outage](after-an-outage.md) | A gateway asks whether the chain can go on without it; a backlog goes oldest first, past the pool's lock. |
| [Links between peers](peer-links.md) | A full mesh with few pings, and a pass before TLS. |

| Keeping state | Chosen |
|---|---|
| [Accounts](accounts.md) | A flat array off the heap, in pages with their own subtrees. |
| [Prices](prices.md) | A reserve and a fee that nobody receives; a rise rejects nothing, and a replacement is the same payment. |
| [The block log](block-log.md) | Segments with no index on disk, and snapshots scheduled by count of transfers. |
| [The archive](archive.md) | Signed segments in any bucket, indexes merged by fours, and signers that wait for gateways. |
| [Holes in history](holes.md) | A segment is written with whatever there is of it, and gateways vouch only for what they have read back. |
| [Smaller snapshots](smaller-snapshots.md) | Keys that are written once, over snapshots that are five times rarer. |
| [Catching up](catching-up.md) | Heads first, and one routine that asks another peer as soon as one is overdue. |
| [Fetching a block](fetching.md) | Runs that are checked alone, one fixed wait, and peers drawn by weight; and what the table of bounds found. |
| [Coming back](coming-back.md) | No opening balances if peers have moved on, old certificates checked together, and final rulings kept. |

| Serving people | Chosen |
|---|---|
| [The gateway's index](gateway-index.md) | Off the path of a confirmation. Pebble at first; then the archive's sorted runs, at an eighth of the cost. |
| [Waiting requests](gateway-waits.md) | Waiters have no goroutine, look for their own transfers, and are woken in order at a pace. |
| [Overload](gateway-overload.md) | Requests are let in while the scheduler keeps up, and refused before they have a goroutine. |
| [Sharing a gateway](sharing-a-gateway.md) | Charge clients for time and memory as they take it, and have the largest give way. It replaces the admission of the two above. |
| [A gateway that is offered too much](credit-and-priority.md) | Credit for each connection by HTTP/2's limit on streams, and slots that rest while the chain waits. |
| [Wallets that share an address](wallets-that-share-an-address.md) | A queue for handshakes, parked memory that gives way, and a proxy that decides nothing. |
| [Clients](clients.md) | A proof for "paid" and for "never"; a timeout is an outcome. |
| [Proofs that do not grow](proofs.md) | A header that names its own epoch, a path to a set's retirement, and clients that remember the signers. |
| [Receiving and books](receiving.md) | Receipts in bundles, from one gateway until it is shown to hold back; balances worked back from a proven one. |
| [The explorer](explorer.md) | A column for each base height, drawn from state, with no framework. |
| [Operating](operating.md) | A roll call to find the missing weight, and a guide that is run as a test. |

| Doubting it | Chosen |
|---|---|
| [The simulator](simulator.md) | The real rules in seeded worlds, sharpened with planted bugs. |
| [An adversary that searches](searching-adversary.md) | Strategies bred from general moves, against the real rules; and a model that tries every case. |
| [Lanes](lanes.md) | Not built: signers do not hold every waiting transfer, and still rely on complaints. |
| [The devnet's faults](devnet-faults.md) | A list of faults that processes are made to match; liars wrap honest nodes. |
| [Power loss](power-loss.md) | A file system that holds writes in the process until they are synced. |
| [Load](load.md) | Figures from records, with nothing dropped from the tail. |
| [The audit](audit.md) | Written from the documents, without the nodes' code. |
| [Drills](drills.md) | Prove the fault, require the promise, and only report the speed. |
| [Whole nodes in simulated time](simulated-time.md) | The drills again, on a clock that a busy machine cannot move; an adversary that needs no list of frames; and tests in layers. |
| [Measuring on one machine](one-machine.md) | Quiet cores and a tuned peer; two ideas for the read tail that failed. |

## The losing designs

These can be checked out and run:

| Design | Is in | Went out with |
|---|---|---|
| [Votes through the producer](gathering-votes.md) | 49e9641 | de25591 |
| [Votes from all to all](gathering-votes.md) | 84a0c15 | 825df2f |
| [A shard for each signer](spreading-blocks.md) | 564d9f7 | dcfbe54 |
| [Shards down a tree](spreading-blocks.md#a-busy-producer-a-deeper-tree-against-shards-again) | 26bf61a | f23a9f4 |
| [A budget for each block](sizing-blocks.md) | 1cb29c1 | da76f4d |
| [The first hand-off](hand-off.md) | c750059 | d9f76df |
| [Reading priced by the KiB](gateway-overload.md#what-went-wrong-on-the-way) | 71498eb | 8ba821d |
| [Lanes at a gateway's door](gateway-overload.md) | c750059 | 2eec0f2 |
| [A clock kept across a producer's own election](searching-adversary.md#closing-the-ways-round-the-grace) | 88cadd7 | 5ee460e |
| [The watchlist, the heir, and a producer that answers for the whole queue](owed-and-spare.md) | f6bf1b3 | 34379d5 |

These were measured and never committed, so **their code is gone** and their figures cannot be made again:

- The first draft and the prototype of [the second hand-off](hostile-producers.md).
- The trials of Pebble, a Go map and IAVL for [the accounts](accounts.md), and the program that compared settings for [the index](gateway-index.md).
- Under [overload](gateway-overload.md): reading at four times the price, favoured groups of senders, each way of slowing refusals alone, and charging a connection for its crowd.
- The slower waking and the rarer collections in [measuring on one machine](one-machine.md).
- Two steps towards [a winner's grace](searching-adversary.md#closing-the-ways-round-the-grace).
- The load's paths without locks in [drills](drills.md).

An option that an entry calls weighed, reasoned or not built never had any code.
