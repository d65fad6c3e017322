# The journal

One entry for each decision: the problem, what was tried and measured, and what failed. Figures are as they were on the
day; [the current ones](../docs/performance.md) are elsewhere. [Bugs](bugs.md) lists what the tests, drills, simulator
and audit found. [The records](../bench/results/README.md) says which tables have their raw results kept, and which do not.
[Later bugs](bugs/README.md) have a page each. The last section says what became of [the losing designs](#the-losing-designs).

Read these first: [the rules are a pure machine](rules-as-a-machine.md),
[votes are the only data that a node cannot fetch again](vote-journal.md), [only the gateway remembers a waiting transfer](pool.md),
[accounts are a flat array](accounts.md), [confirmations do not wait for the index](gateway-index.md), [an overloaded gateway refuses](sharing-a-gateway.md),
and [the audit shares no rules or storage with the nodes](audit.md).

| Agreeing | Chosen |
|---|---|
| [The rules as a machine](rules-as-a-machine.md) | A pure step that first learns and then acts, and cannot send before it saves. |
| [Three voting steps](three-steps.md) | Pledge, lock and sign, since with fewer a height can stall for good; and the model that shows it. |
| [BLS](bls.md) | A sum of votes with a bitmap, for its size; and what a forger makes that cost. |
| [The interval](interval.md) | A block every 2 s, empty or not; half a second for those who want it. |
| [Quick blocks](quick-blocks.md) | The interval and the slack are settings; what counted blocks to mean time; fewer syncs in a row; proposing ahead. |
| [A second, worldwide](a-second-worldwide.md) | The floor of the wait across five regions, what each way to lower it would gain and cost, and what a quick block still costs. |
| [Lying ahead](lying-ahead.md) | Lies in blocks whose parent is unsigned, and why four drills failed among quick blocks. |
| [Faults together](faults-together.md) | The ring, the pace, the shared syncs and the stripes, attacked at once by a tester who wrote none of them. |
| [Clocks that jump](clocks.md) | Dates wait for real time, and signers keep the pace by elapsed time. |
| [Gathering votes](gathering-votes.md) | Sixteen tellers, over all to all and over the producer alone; and what a forger costs. |
| [Hand-off](hand-off.md) | Where its seconds go: an heir that has the backlog, small chunks, and no turn for a convicted producer. |
| [The ring](ring.md) | Hand-offs go round the standing producers, and the ring tests a gateway's word; against the rules before, and two simpler designs. |
| [Carrying a stream over](carrying-over.md) | A new producer's block begins with what the last turn streamed, and signers that are short of time say so. |
| [Draining a backlog](draining-a-backlog.md) | A successor fills its first block, and keeps the job while it works off what it inherited. |
| [Hostile producers](hostile-producers.md) | Judge a producer by what wallets are getting; what the first design and a draft of the second got wrong. |
| [The vote journal](vote-journal.md) | A serial number in every sector, so that one fsync tells a torn write from damage. |
| [Things that hang or crawl](gray-failures.md) | A queue for the log, a group commit for slow disks, and health that means progress. |
| [Dating by the signers](dating-by-the-signers.md) | Dates follow the signers' clocks, which are reported only when they disagree. |
| [Starting on old disks](starting-on-old-disks.md) | Read the base chain afresh, and announce new members in a block that is final. |
| [A cold start](cold-start.md) | Wait for every signer and listed gateway, with one command as the way out; and what a resumed signer can notice. |
| [Changing the rules](upgrades.md) | A version in the settings, a roll call first, and old software that stops. |
| [Changing the signers](changing-signers.md) | Proposals that are checked offline, and a roll call of the new set first. |

| Settling | Chosen |
|---|---|
| [The base chain](base-chain.md) | Raw Bitcoin blocks from both sources, kept in one append-only file. |
| [What Bitcoin, S3 and HTTP expect](public-bitcoin.md) | Market fees within bounds, sending again, and a checkpoint that is ignored when in doubt. |
| [Adoption](adoption.md) | A reorg's orphaned blocks are kept as they are, and not replayed. |
| [Sortition](sortition.md) | The lower median of six burns; copies and order count for nothing. |
| [Anchors that an outsider posts](hostile-anchors.md) | One reader of a transaction, no skipped switch, final only on a trusted base chain, and a place for each standing producer. |
| [Starting on an old chain](shortcut.md) | A link in place of the heads between two anchors, and one verdict when a history root lies. |
| [Who keeps old heads](old-heads.md) | Only the heaviest signers and the buckets keep them all. |
| [Judging anchors](judging-anchors.md) | Follow heads down from the anchor, and halt only when somebody must have lied. |

| Moving transfers | Chosen |
|---|---|
| [Owed and spare](owed-and-spare.md) | In full blocks a producer answers for a promised rate that each gateway picks, and not for the queue. |
| [Founders state one number](one-number.md) | A rate for each gateway, and promises that cover the peak with a third of them lost. |
| [The pool](pool.md) | No gossip: the gateway remembers and resends, and only stranded transfers are evicted. |
| [Checking signatures](checking-signatures.md) | A batch equation with one term for each sender; eight lanes where there is IFMA, with the library as judge. |
| [Spreading blocks](spreading-blocks.md) | A tree with repair, over erasure-coded shards; a deeper one when the producer is busy; relays drawn by weight. |
| [A cheap load](cheap-load.md) | Requests that wait as data, on a small HTTP/2 client; proofs checked by sample. |
| [Stripes](stripes.md) | Erasure coding after all, with shares by weight up to a cap. It replaced both trees. |
| [Testing the redesigns](testing-the-redesigns.md) | What was tried against stripes, the pool, the AVX2 check and snapshots, and what it found. |
| [A signer's fixed costs](a-signers-fixed-costs.md) | Waking up costs more than the work. Raw socket calls, and fewer chunks early in a block. |
| [Stripes over real TCP](stripes-over-tcp.md) | A far link keeps its window under BBR, but its first burst is two round trips late. |
| [A gentle slope](gentle-slope.md) | Why a full network collapsed. A gateway serves the nearest nonces first, and its memory for waits follows the budget. |
| [A scattered backlog](scattered-backlog.md) | Every gateway spends its room on the nearest nonces. What is still in the way of 250,000 a second. |
| [The roofline](roofline.md) | Each stage beside its limit. The pool keeps one lock, execution keeps one copy of the rules, and signatures run on AVX2. |
| [Signatures on doubles](doubles.md) | Without IFMA, the field multiplies with fused multiply-adds, and its generator proves them exact. |
| [A flood and the votes](a-flood-and-the-votes.md) | Spare transfers wait while signers that lagged finish the last block. |
| [A country at full size](a-country-at-full-size.md) | 200 signers in five regions at 30,000 a second, through every fault, and at the ceiling. |
| [A country at full size, again](a-country-again.md) | The same runs after the mends, on capped links. |
| [Holding the ceiling across regions](holding-the-ceiling.md) | Why a network that fell behind stayed behind, and the last runs on many machines. |
| [The ceiling](ceiling.md) | What stands between 70,000 and 200,000 a second, the pool's lock, a gateway's collector, and half-second blocks. |
| [Sizing blocks](sizing-blocks.md) | A window on what a quorum has checked, over a budget learnt block by block, and blind to how long signing took. |
| [Sharing between nodes](sharing-between-nodes.md) | Strangers pay for the time that they take; listed gateways go first, with the last eighth kept for the small. |
| [A payment in one request](one-request.md) | A tag, a remembered account and the proof in the reply; one queue for each gateway. |
| [Cut off, and after an outage](after-an-outage.md) | A gateway asks whether the chain can go on without it; a backlog goes oldest first, past the pool's lock. |
| [Current and ready](vouching.md) | A read of the present needs the word of 70% of the weight. One pure package decides that, and who is ready. |
| [Links between peers](peer-links.md) | A full mesh with few pings, and a pass before TLS. |

| Keeping state | Chosen |
|---|---|
| [Accounts](accounts.md) | A flat array off the heap, in pages with their own subtrees. |
| [Prices](prices.md) | A reserve and a fee that nobody receives; a rise rejects nothing, and a replacement is the same payment. |
| [The block log](block-log.md) | Segments with no index on disk, and snapshots scheduled by count of transfers. |
| [Sealing](sealing.md) | Stages side by side and uploads in the background, with the same pages as before. |
| [The archive](archive.md) | Signed segments in any bucket, indexes merged by fours, and signers that wait for gateways. |
| [Holes in history](holes.md) | A segment is written with whatever there is of it, and gateways vouch only for what they have read back. |
| [When signers may drop a block](keepers.md) | Once every keeper has it, in two buckets. The settings name the keepers. |
| [Believing an index](auditing-indexes.md) | A gateway compares it with the blocks, once, before it denies anything. |
| [One history](one-history.md) | One reader over memory, index and bucket, and one error for what is missing. |
| [The simulator's key](signing-the-simulator.md) | It signs its replies, with a challenge, and not its blocks. |
| [Smaller snapshots](smaller-snapshots.md) | Keys that are written once, over snapshots that are five times rarer. |
| [Borrowing history](borrowing-history.md) | A gateway with no archive asks the keepers, and does not read their buckets itself. |
| [Snapshots of a country](snapshots-of-a-country.md) | One file of keys with a parity, and a fetch that asks only for what differs. |
| [Pacing the bucket](pacing-the-bucket.md) | Sealing filled a keeper's link and made blocks late, so routine work goes at four times the chain's pace. |
| [An hour of a country](an-hour-of-a-country.md) | 200 million accounts on separate machines; what held memory; and fetching only what a stream lacked. |
| [Catching up](catching-up.md) | Heads first, and one routine that asks another peer as soon as one is overdue. |
| [Reaching the tip on a slow link](slow-links.md) | Four things took the link from the blocks that a signer lacked, and what mending each gained. |
| [Fetching a block](fetching.md) | Runs that are checked alone, one fixed wait, and peers drawn by weight; and what the table of bounds found. |
| [Coming back](coming-back.md) | No opening balances if peers have moved on, old certificates checked together, and final rulings kept. |

| Serving people | Chosen |
|---|---|
| [The gateway's index](gateway-index.md) | Off the path of a confirmation. Pebble at first; then the archive's sorted runs, at an eighth of the cost. |
| [Waiting requests](gateway-waits.md) | Waiters have no goroutine, look for their own transfers, and are woken in order at a pace. |
| [Overload](gateway-overload.md) | Requests are let in while the scheduler keeps up, and refused before they have a goroutine. |
| [Serving more wallets](serving.md) | Reads answered where they are read; proofs as bytes; what the transport costs. |
| [What was left in a gateway's requests](serving-again.md) | Shared header tables, replies that share a write, and what gained nothing. |
| [Connections without goroutines](serving-without-goroutines.md) | Parking, a trap near the limit, a shorter proof, and the time of every call. |
| [A full link](a-full-link.md) | Where a proof's bytes go, payments before reads, and the end of that trap. |
| [Telling wallets, in an overload and after an outage](telling-wallets.md) | Credit that shrinks what is open, senders that stay, and shares that a carrier earns. |
| [A refused read keeps a wallet's place](latecomers.md) | Payments that an outage kept unsigned do not go behind its backlog. |
| [The oldest wallets hear first](oldest-first.md) | After an outage, waits are woken by the age of their transfers. |
| [Sharing a gateway](sharing-a-gateway.md) | Charge clients for time and memory as they take it, and have the largest give way. It replaces the admission of the two above. |
| [A gateway that is offered too much](credit-and-priority.md) | Credit for each connection by HTTP/2's limit on streams, and slots that rest while the chain waits. |
| [Wallets that share an address](wallets-that-share-an-address.md) | A queue for handshakes, parked memory that gives way, and a proxy that decides nothing. |
| [Clients](clients.md) | A proof for "paid" and for "never"; a timeout is an outcome. |
| [No cursor passes what is unproven](proven-stretches.md) | `Incoming` adds up before it gives, and stops at a hole until its caller accepts the gap. |
| [Rounds](rounds.md) | Several payments with refs leave only after a transfer that says how many there are. |
| [Restored stores](restored-stores.md) | A wallet signs only while its store accounts for every nonce that the account has used. |
| [Final for good](final-for-good.md) | A saved receipt outlasts its signers by the dates of its base blocks, and a client saves its final header. |
| [Currencies, shared keys and freezes](money.md) | A sweep at the switch, an issuer that cannot be seized, and digits that are refused until their unit is given. |
| [Keys that change, and openers](keys-and-openers.md) | A policy named by a record's address, orders of every kind with no new column, and payouts chained by exact nonces. |
| [Pockets and the exchange](pockets.md) | Legs that are counted and owed together, refunds from the state alone, and deadlines that a switch rescales. |
| [Wallets under rule version 2](wallets-and-money.md) | A proven seizure accounts for a nonce, audits walk back through rises of supply, and batches are cut by weight. |
| [Pockets in the clients](pockets-in-wallets.md) | `Incoming` leaves refunds out, an exchange is sent by itself, and a long option is refused. |
| [Attacking pockets](attacking-pockets.md) | Each attack and its result, and why an entry is charged to every gateway that sent it. |
| [How far heights may run ahead](head-start.md) | Signers count every block and allow 15 s, which each hold's deadline covers. |
| [Whom a client believes](client-decision.md) | One pure decision with shared cases; unknown is not 0, old proofs are refused, and every gateway is asked for newer signers. |
| [Proofs that do not grow](proofs.md) | A header that names its own epoch, a path to a set's retirement, and clients that remember the signers. |
| [Receiving and books](receiving.md) | Receipts in bundles, from one gateway until it is shown to hold back; balances worked back from a proven one. |
| [The explorer](explorer.md) | A column for each base height, drawn from state, with no framework. |
| [Running as a service](services.md) | Whole blocks, and a queue of webhooks on disk; orders in PostgreSQL, and one payer at a time. |
| [Replicas check the database](replicas-check-the-database.md) | Each statement checks all that it relies on; refs are bytes. |
| [Replicas after a restore](replicas-after-a-restore.md) | A new cursor credits no old history by itself, and a restored one nothing; an order in doubt waits to be sent again. |
| [Spreadsheets](spreadsheets.md) | One reader that guesses nothing, and a stop at a ref that may be a paid one, changed. |
| [Trying to steal money](stealing-money.md) | What a thief, rogue roles and a lying gateway could do under rule version 2: seven faults, none on the chain. |
| [Breaking the fixes](breaking-the-fixes.md) | What a tester who wrote none of the fixes tried on real processes, and the five faults that it found. |
| [Breaking the speed-ups](breaking-the-speed-ups.md) | The same for short proofs, doubles and carried streams; and a cancelled wait for a standby. |
| [Checking the redesigns](checking-the-redesigns.md) | Every run of the outside check since 82e19f7, with the cause of each failure. |
| [Replaced tests](replaced-tests.md) | Each test of 82e19f7 that is gone, beside the nearest one today. |
| [The manual](manual.md) | A page for each task. [The cases](cases.md), [the runs of the checks](checking-the-promises.md) and [older figures](measurements.md) moved here, as did [the earlier changelog](changes.md). |
| [The last balances](last-balances.md) | From the newest stopped disk, after a roll call of tips; freezes and fees are carried over. |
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
| [The faults that the tests lacked](faults-that-were-lacking.md) | Pauses, old and hung disks, failed syncs and wrong clocks, drawn from seeds so that they meet. |
| [Drills that failed by chance](drills-that-failed-by-chance.md) | Faults are aimed by what has happened; and the failures that are still unexplained. |
| [The last full-size runs](the-last-full-size-runs.md) | What is left of their record. |
| [Measuring on one machine](one-machine.md) | Quiet cores and a tuned peer; two ideas for the read tail that failed. |

## Later decisions

<!-- titles of .; edit those files, and run make pages -->

- [A censor's time, in seconds](a-censors-time-in-seconds.md)
- [A first payment waits only for the nearest gateway](a-first-payment.md)
- [A gateway's bursts of work that no wallet waits for](a-gateways-bursts.md)
- [A load that keeps to its plan, and an audit that does not wait](a-load-that-keeps-its-plan.md)
- [A private network](a-private-network.md)
- [A quorum of keepers](a-quorum-of-keepers.md)
- [A second try leaves its region](a-second-try-leaves-its-region.md)
- [A signer that is behind](a-signer-that-is-behind.md)
- [A cold start waits for a quorum to load, and not for the slowest](a-start-that-waits-for-a-quorum.md)
- [A node that gets no blocks says so](a-stuck-node-says-so.md)
- [A wallet for refs on the chain](a-wallet-for-refs-on-the-chain.md)
- [A bucket is a whole backup](a-whole-backup.md)
- [Signers vote on a window of heights](a-window-of-heights.md)
- [Address records](address-records.md)
- [BBR pauses a busy link every 10 s](bbrs-pause.md)
- [Many blocks in flight](blocks-in-flight.md)
- [Breaking payouts in parts, and the wallets' last changes](breaking-payouts-in-parts.md)
- [Trying to make a firm's books wrong](breaking-the-books.md)
- [Trying to break the new hand-offs](breaking-the-hand-offs.md)
- [Buckets are witnesses in a cold start](buckets-as-witnesses.md)
- [One signature for many payments](bulk-transfers.md)
- [Why `cancel --all` still refuses needlessly in two cases](cancel-by-a-former-spender.md)
- [What a quick block costs a signer](cheap-blocks.md)
- [Checking the window of heights](checking-the-window.md)
- [Claims and bars in the replicas' queue](claims-and-bars-in-the-queue.md)
- [Comparing a file with what its payout has signed](comparing-payouts.md)
- [Complaints that carry their evidence](complaints-with-evidence.md)
- [What the fixes cost](costs-of-the-fixes.md)
- [What the fixes of 72e50e95's bugs cost](costs-since-72e50e95.md)
- [A cold start counts buckets by their names](counting-buckets-by-name.md)
- [Counting payments by order](counting-payments-by-order.md)
- [A deadline is a time](deadlines.md)
- [Draining a backlog with quick blocks](draining-quick-blocks.md)
- [An election hands the turn over](elections-with-no-gap.md)
- [Every node keeps every block's hash](every-hash.md)
- [Exact nonces for lone orders](exact-nonces-for-lone-orders.md)
- [Each nonce needs a source at hand](explained-nonces.md)
- [Nodes hush the peers that they do not need](fewer-frames.md)
- [Each figure of the performance page, with its runs](figures-and-their-runs.md)
- [Following the recovery guide](following-the-recovery-guide.md)
- [Freezes take turns](freezes-take-turns.md)
- [A gateway at twenty blocks a second](gateway-at-quick-blocks.md)
- [Gathering approvals](gathering-approvals.md)
- [Measuring the wait through half-working faults](half-working.md)
- [Hand-offs that breed](hand-offs-that-breed.md)
- [Knowing less may add a question, and never a payment](knowing-less.md)
- [Measurements up to ca594a4f](later-measurements.md)
- [Links, refunds and bank files](links-refunds-and-bank-files.md)
- [Looping the tests to find those that fail by chance](looping-the-tests.md)
- [Two drills in simulated time had no margin](margins-in-simulated-time.md)
- [Narrow stripes for small, quick blocks](narrow-stripes.md)
- [Promises that were narrowed, and what users gained](narrowed-promises.md)
- [No maintenance window](no-maintenance-window.md)
- [Numbering a receiver's rows in turn](numbering-in-turn.md)
- [Old against new](old-against-new.md)
- [Do the old bugs stay fixed under version 4?](old-bugs-on-version-4.md)
- [One choice of pace](one-choice-of-pace.md)
- [One deadline for a turn's first proposal](one-deadline-for-a-first-proposal.md)
- [One stripe for a quick block](one-stripe-for-a-quick-block.md)
- [One table of what a bucket lacks](one-table-of-damage.md)
- [One function gives every verdict](one-verdict.md)
- [Overload among quick blocks](overload-among-quick-blocks.md)
- [A payout in parts](payouts-in-parts.md)
- [A proof of the present](proof-of-the-present.md)
- [Receiving follows a plan](receiving-plans.md)
- [How transfers with refs wait](refs-in-pools.md)
- [The ledger pays a ref once](refs-in-the-ledger.md)
- [Refs on the chain, in TypeScript and Python](refs-in-typescript-and-python.md)
- [The work that CI refused](refused-work.md)
- [Replaying a seed](replaying-a-seed.md)
- [Replicas pay by refs on the chain](replicas-pay-by-refs.md)
- [When replicas reject an order, and when it waits](replicas-reject-and-wait.md)
- [What a wallet may do unasked](retries-closes-and-deadlines.md)
- [Room for parallel work](room-for-parallel-work.md)
- [Every whole run of the checks](runs-of-the-checks.md)
- [Checks in one runner, longest first](short-checks.md)
- [Shorter and rarer hand-offs](shorter-and-rarer-hand-offs.md)
- [Status as part of the signed chain](signed-status.md)
- [Sixteen hashes at a time](sixteen-hashes-at-a-time.md)
- [An hour's soak](soak.md)
- [Spare Bitcoin nodes](spare-bitcoin-nodes.md)
- [Sparing retries, and a load that lives through an outage](sparing-retries.md)
- [Starved nodes, outages and turns](starved-nodes-and-turns.md)
- [Putting back what was made easier in the drills](strict-drills.md)
- [Putting back the tests that were made easier](strict-tests.md)
- [Suspicions about the connectors](suspicions-about-connectors.md)
- [Suspected wrong answers about gateways](suspicions-about-gateways.md)
- [Suspicions about storage](suspicions-about-storage.md)
- [Suspicions about the rules](suspicions-about-the-rules.md)
- [Suspicions about wallets](suspicions-about-wallets.md)
- [Tests that got easier](tests-that-got-easier.md)
- [A signer that thaws among quick blocks](thawing-among-quick-blocks.md)
- [The last copy of a block may be in `votes`](the-last-copy-of-a-block.md)
- [The outside check joins the repository](the-outside-check.md)
- [The pacemaker stands apart from the voting rules](the-pacemaker-stands-apart.md)
- [The producer's part of a wait](the-producers-part-of-a-wait.md)
- [The ceiling of quick blocks, and an overload of minutes](the-quick-ceiling.md)
- [A way past a forged anchor](trusted-block.md)
- [Are the known bugs fixed, each with a test?](trying-the-known-bugs-fixes.md)
- [Two hundred million accounts with quick blocks](two-hundred-million-quickly.md)
- [Wallets, played at random](wallets-played-at-random.md)
- [Watching a network](watching-a-network.md)
- [What a refounding keeps](what-a-refounding-keeps.md)
- [What a wallet cannot prevent](what-a-wallet-cannot-prevent.md)
- [What a whole bucket is](what-a-whole-bucket-is.md)
- [What a `cancel` that succeeds means](what-cancel-means.md)
- [What a client can make a pool do](what-clients-cost-a-pool.md)
- [What only a new rule, or outside knowledge, can close](what-only-a-new-rule-can-close.md)
- [What testers found after e266838b](what-testers-found.md)
- [Which losses and wrong answers rule version 4 ends](what-version-4-ends.md)
- [Where the time goes, with 200 signers and quick blocks](where-the-time-goes.md)
- [Which promises are still broken under rule version 4](which-promises-hold.md)
- [Who reads a key record](who-reads-a-key-record.md)
- [A signer's writes wait for room](writes-wait-for-room.md)
- [Wrong answers that are left below rule version 4](wrong-answers-left-below-version-4.md)

<!-- end -->

## The losing designs

These can be checked out and run:

| Design | Is in | Went out with |
|---|---|---|
| [Votes through the producer](gathering-votes.md) | 49e9641 | de25591 |
| [Votes from all to all](gathering-votes.md) | 84a0c15 | 825df2f |
| [A shard for each signer](spreading-blocks.md) | 564d9f7 | dcfbe54 |
| [Shards down a tree](spreading-blocks.md#a-busy-producer-a-deeper-tree-against-shards-again) | 26bf61a | f23a9f4 |
| [Relay trees with repair](stripes.md) | 82e19f7 | 3b7a02a |
| [A budget for each block](sizing-blocks.md) | 1cb29c1 | da76f4d |
| [The first hand-off](hand-off.md) | c750059 | d9f76df |
| [The suspect and the lone word](ring.md) | fc76d41b | 37f8f7ad |
| [Those rules with a shorter grace, and no lone word](ring.md) | 800953ae | 0ea7f60d |
| [The ring with no test of a gateway's word](ring.md) | 37f8f7ad | b5d4aa78 |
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
