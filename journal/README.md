# The journal

[The documentation](../docs/README.md) describes Quillway as it is. The journal says how it came to be that way. Each entry is one decision: the problem, the options, what was measured, and what went wrong on the way.
Read an entry before you change the part that it is about, since the obvious alternative has often been tried.

An entry is a record of its day. Its figures are not kept up to date, and it may describe code that has since been replaced. [The performance page](../docs/performance.md) has the present figures, and
[the glossary](../docs/glossary.md) explains the terms. A short hex number, such as 49e9641, is a commit in this repository.

## If you read only five

1. [Three voting steps](three-steps.md): the idea that everything else protects.
2. [Hostile producers](hostile-producers.md): how a design that passed every test could still be stopped by one node.
3. [An adversary that searches](searching-adversary.md): how we then made the tests find such things themselves.
4. [Owed and spare](owed-and-spare.md): how to tell a flood from a failing producer.
5. [Spreading blocks](spreading-blocks.md): two designs, both built and measured.

[Bugs](bugs.md) lists what the tests have found. [The losing designs](#the-losing-designs), at the end of this page, can mostly still be checked out and run. [The records](../bench/results/README.md) say which tables have their raw results kept.
| Keeping state | Chosen |
|---|---|
| [Accounts](accounts.md) | A flat array off the heap, in pages with their own subtrees. |
| [Prices](prices.md) | A reserve and a fee that nobody receives; a rise rejects nothing, and a replacement is the same payment. |
| [Holds and changeable keys](holds-and-keys.md) | Why can an account's keys never change, and why is there no escrow? A draft had both, and a thief beat it in six ways. |
| [The block log](block-log.md) | Segments with no index on disk, and snapshots scheduled by count of transfers. |
| [The archive](archive.md) | Signed segments in any bucket, indexes merged by fours, and signers that wait for gateways. |
| [Holes in history](holes.md) | A segment is written with whatever there is of it, and gateways vouch only for what they have read back. |
| [Smaller snapshots](smaller-snapshots.md) | Keys that are written once, over snapshots that are five times rarer. |
| [Catching up](catching-up.md) | Heads first, and one routine that asks another peer as soon as one is overdue. |
| [Fetching a block](fetching.md) | Runs that are checked alone, one fixed wait, and peers drawn by weight; and what the table of bounds found. |
| [Coming back](coming-back.md) | No opening balances if peers have moved on, old certificates checked together, and final rulings kept. |
| [Three programs in one node](three-programs.md) | A page for each role, alarms that are derived and not raised, and one way to restore a block. |

## Agreeing

| Entry | What it is about |
|---|---|
| [The rules as a machine](rules-as-a-machine.md) | Messages arrive in any order. So each event only adds to what a node knows, and one function then does whatever is now allowed. |
| [Three voting steps](three-steps.md) | Why do signers vote three times? With fewer votes a height can stall for good, as a small model shows. |
| [BLS](bls.md) | Why are votes BLS signatures? A quorum's votes add up to one short certificate. The price is that one forged vote forces a search. |
| [The interval](interval.md) | Why a block every 2 s, even an empty one? And what half a second costs. |
| [Clocks that jump](clocks.md) | A few seconds of wrong clocks stopped the chain for an hour. Dates and the pace of blocks are now separate rules. |
| [Gathering votes](gathering-votes.md) | Who should add up 200 signers' votes? Sixteen of them, which beat both everyone and the producer alone. |
| [Hand-off](hand-off.md) | Where do the seconds go when a producer fails? The first design, measured step by step. |
| [Hostile producers](hostile-producers.md) | One producer could stop every payment without signing anything false. Signers now judge it by what wallets are getting. |
| [The vote journal](vote-journal.md) | How does a signer tell a write that a power cut tore from a damaged disk, with one fsync? By a serial number in every sector. |
| [Changing the rules](upgrades.md) | How can the rules ever change? Their version is a setting, and old software stops when it changes. |
| [Changing the signers](changing-signers.md) | How does a signer know what it is approving? It works out the differences itself, offline. |

## Settling

| Entry | What it is about |
|---|---|
| [The base chain](base-chain.md) | How can a simulator and Bitcoin be swapped with no rule knowing? Both hand over raw Bitcoin blocks. |
| [Adoption](adoption.md) | What becomes of blocks whose producer a reorg has unelected? They are kept as they are, and not replayed. |
| [Sortition](sortition.md) | The small print of the election: which median of six bids, and why copied bids count for nothing. |
| [Anchors that an outsider posts](hostile-anchors.md) | Anyone can write to the base chain. Four attacks that followed from that, and their cures. |
| [Starting on an old chain](shortcut.md) | A new node took 42 minutes for each year of the chain. It now checks one short proof between two anchors, in place of every header. |
| [Judging anchors](judging-anchors.md) | How does a node judge an anchor whose blocks it lacks? It follows headers down from the anchor, and halts only when somebody must have lied. |

## Moving transfers

| Entry | What it is about |
|---|---|
| [Owed and spare](owed-and-spare.md) | A flood made honest producers look as if they were failing. A producer now answers for a promised rate, and not for the whole queue. |
| [The pool](pool.md) | How is no transfer dropped, without gossip? The gateway remembers it, and sends it again. This is the first design. |
| [Checking signatures](checking-signatures.md) | Signatures are most of a signer's work. Two ways to check them faster: share work between one sender's transfers, and do eight at a time. |
| [Spreading blocks](spreading-blocks.md) | How does a block reach 200 signers without 200 copies from the producer? A tree with repair beat erasure coding. |
| [The ceiling](ceiling.md) | What stands between 70,000 and 200,000 transfers a second? Each bottleneck in turn, and the runs that collapsed. |
| [Sizing blocks](sizing-blocks.md) | How large may a block be after an outage? As large as signers show that they can check, which beat a budget learnt block by block. |
| [Sharing between nodes](sharing-between-nodes.md) | Keys cost nothing, so taking turns by key let strangers crowd out gateways. Strangers now share one allowance of time. |
| [When to forgive a stranger](forgiving-strangers.md) | 250 greedy addresses kept a gateway from catching up, because each was forgiven before its next turn. Debts are now paid off at a fixed rate. |
| [A payment in one request](one-request.md) | A payment took three requests, and a gateway could pass off an old one as new. It now takes one, and carries a random tag. |
| [Cut off, and after an outage](after-an-outage.md) | How does a gateway know whether it is cut off or the chain has stalled? It asks. And how the backlog is cleared afterwards. |
| [Links between peers](peer-links.md) | How do 200 signers keep 20,000 connections cheap, and safe from strangers? |

## Keeping state

| Entry | What it is about |
|---|---|
| [Accounts](accounts.md) | How do 40 million accounts fit in 3.5 GiB, with a state root in time for the vote? In a flat array, outside the garbage collector's sight. |
| [Prices](prices.md) | Accounts and history were free to an attacker. The cure is a reserve and a fee that nobody receives, and a way for them to change without anyone paying twice. |
| [Money in the ledger](money.md) | How does a transfer with three signatures count against a promise, and what did currencies cost a plain payment? |
| [The block log](block-log.md) | How are blocks stored so that damage costs one block, and a restart takes under 20 s? |
| [The archive](archive.md) | A gateway's disk grew by 92 GB a day. History now goes to a bucket that need not be trusted. |
| [Holes in history](holes.md) | One lost piece of the archive stopped all archiving, and led to more loss. A hole now costs only its own transfers. |
| [Smaller snapshots](smaller-snapshots.md) | Snapshots wrote 456 GB a day. Writing each account's key only once beat taking snapshots less often. |
| [Catching up](catching-up.md) | How does an empty signer fetch 1.9 GB from peers that may lie or hang? Headers first, and another peer as soon as one is overdue. |
| [Fetching a block](fetching.md) | A producer could teach nodes to wait for it. Blocks are now fetched in small parts, with one fixed wait. |
| [Coming back](coming-back.md) | Where does the time go when a signer restarts, and what was cut from it? |

## Serving people

| Entry | What it is about |
|---|---|
| [The gateway's index](gateway-index.md) | How does a gateway index every transfer without delaying a confirmation? Pebble at first, and then sorted files at an eighth of the cost. |
| [Waiting requests](gateway-waits.md) | Each block ends ten thousand waits at once. Giving them no goroutines kept the garbage collector from slowing reads. |
| [Overload](gateway-overload.md) | An overloaded gateway stopped following the chain. This was the first cure, since replaced. |
| [Sharing a gateway](sharing-a-gateway.md) | Whoever came first could fill a gateway. Clients are now charged for the time and memory that they take, and the largest gives way. |
| [A gateway that is offered too much](credit-and-priority.md) | Offered four times what it could do, a gateway did almost nothing. It now tells clients to slow down, with HTTP/2's limit on streams. |
| [Wallets that share an address](wallets-that-share-an-address.md) | Thousands of phones share a carrier's address. What one attacker among them could do, and what was changed. |
| [Clients](clients.md) | A gateway can say "paid" or "never" for free. So the clients demand a proof of each, and treat a timeout as an outcome. |
| [Money in a wallet](money-in-a-wallet.md) | When should a payment expire, how does an offline signer learn where the decimal point goes, and how does a statement find rises of supply? |
| [Proofs that do not grow](proofs.md) | Retired keys could forge a final receipt, and proofs grew with every change of signers. One redesign cured both. |
| [Receiving and books](receiving.md) | A shop that fell behind with its deposits stayed behind. Receipts now come in bundles of thousands. |
| [Replicas of a service](replicas.md) | Two processes on one key took the same nonce. They now sign under one lock in PostgreSQL, and send each other's transfers. |
| [Showing money](showing-money.md) | What currencies and shared keys broke outside the ledger, and how a statement proves every rise of a supply with no new call. |
| [The explorer](explorer.md) | How do you draw a reorg so that a newcomer sees that no payment was lost? |
| [Operating](operating.md) | How does the doctor know whose weight is missing? It asks everyone. And why the operators' guide is run as a test. |

## Doubting it

| Entry | What it is about |
|---|---|
| [The simulator](simulator.md) | The real rules, run in worlds drawn from a seed, and sharpened with planted bugs. |
| [An adversary that searches](searching-adversary.md) | 100,000 seeds had passed on rules that one producer could stall. So we built an attacker that searches. |
| [Lanes](lanes.md) | Should signers see every waiting transfer, and so need no complaints? We modelled that, and did not build it. |
| [The devnet's faults](devnet-faults.md) | How can faults overlap, and how does a test know that its fault really happened? |
| [Power loss](power-loss.md) | Killing a process loses no writes, so it tests no fsync. This file system does lose them. |
| [Load](load.md) | The quiet ways in which a load generator flatters a 99th percentile, and how each was closed. |
| [The audit](audit.md) | An audit that calls the nodes' code agrees with their bugs. This one was written from the documents. |
| [Drills](drills.md) | Why a drill proves its fault, requires the promises, and only reports the speed. |
| [Whole nodes in simulated time](simulated-time.md) | The worst attacks fell between the simulator and the drills. So whole nodes now run on a simulated clock too. |
| [One of each](one-of-each.md) | One signal, backoff and small file; why three fair queues stay; and a disk for tests in place of Pebble's. |
| [Measuring on one machine](one-machine.md) | How a busy machine misleads a measurement, and two ideas for faster reads that failed. |

## The losing designs

Where two designs were built, the loser was committed too, and removed later. Check out the commit in the second column to run it.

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
| [One fair queue for clients and peers](one-of-each.md#why-the-rest-stay) | 6cbb72f | 287da64 |

These were measured and never committed, so **their code is gone** and their figures cannot be made again:

- The first draft and the prototype of [the second hand-off](hostile-producers.md).
- The model of [money with holds and changeable keys](holds-and-keys.md), and the attacks on it.
- The trials of Pebble, a Go map and IAVL for [the accounts](accounts.md), and the program that compared settings for [the index](gateway-index.md).
- Under [overload](gateway-overload.md): reading at four times the price, favoured groups of senders, each way of slowing refusals alone, and charging a connection for its crowd.
- The slower waking and the rarer collections in [measuring on one machine](one-machine.md).
- Two steps towards [a winner's grace](searching-adversary.md#closing-the-ways-round-the-grace).
- The load's paths without locks in [drills](drills.md).

An option that an entry calls weighed, reasoned or not built never had any code.
