# The cases behind the rules, at 82e19f7

The manual had grown to 522 KB, because each fix added its special case to a page. It now gives each rule and its reason, and this page keeps the cases as they stood at 82e19f7:
exact thresholds, exceptions, and the limits that follow from them. It is not kept up to date. Where the code has changed since, the code is right.

## Turns and hand-off

A *turn* is `(base work, base block, attempt)`, and belongs to `ranking[attempt mod length]`. Attempt 0
is the winner's *tenure*; later attempts are *hand-offs*. A reorg leads to more work, so turns only rise.
A *lap* has failed when a hand-off to every ranked producer has failed since the last block.

A turn opens with a *mandate*: a quorum's *ready* for the turn, its ranking and the signer set. Ready
binds nobody. A signer keeps voting in its current turn until it sees a higher mandate, so a dead
winner, or signers who disagree about the base tip, never stop a producer that is working.

![Producer A falls silent. Each signer says ready for the next attempt. Producer B gathers a quorum of readies into a mandate, and proposes the next block from the transfers that gateways had already sent it.](../docs/images/hand-off.svg)

1. **One rung at a time.** A signer with *cause* says ready for the next attempt, and no later one. It
   repeats that every 250 ms until it sees a higher mandate. Cause never clears.
2. **Any producer makes the mandate.** Readies go to every ranked producer and never expire. Whoever has a
   quorum tells everyone. A producer leads only a turn that opens after it has caught up.
3. **Elections wait for a block.** A signer says ready for attempt 0 of its base tip when it next sees a
   block of the present turn signed; or at once, if a lap has failed or no turn is open. Gateways then have most of an
   interval to turn to the winner, and wallets see no gap.
4. **One clock.** A block is *due* an interval after the signer saw the last one signed, or 0.5 s after it
   entered the turn, whichever is later. The *slack* is 2 s.
5. **A backlog is a cause.** A listed gateway *complains* while a transfer that [the producer must answer for](../docs/protocol/floods.md#what-a-producer-owes)
   has waited there for an interval and three quarters of the slack: 3.5 s. It does not count the time that its own disk has taken to write the next block.

| Cause | The producer |
|---|---|
| `late`, `stuck` | has not proposed a quarter of the slack after the block was due (unless a switch is due, whose proposal is large), or has not got it signed within the slack |
| `silent` | has sent nothing for half the slack, or for 250 ms since its link closed; or is out of reach when its turn opens, and another is not |
| `resigned` | gave up, or restarted: it never resumes a turn |
| `invalid`, `equivocated` | proposed an invalid block, or two for one height; until a lap fails, the second counts in its later turns too |
| `backlog` | is complained of by a listed gateway |
| `censored` | left out an approved switch for as long |
| `passed_over` | has a hand-off and is not standing; or has no grace, and was elected within 0.5 s of a complaint. A standing one must be within reach, and no lap have failed. Signers pledge nothing in such a turn's first second |

Nobody can check a complaint, so its power is bounded:

- It counts only while another standing producer is within reach, and from a gateway at most a block behind.
- A gateway makes none for 8 s after it starts, or after an *outage*: it reached no quorum, and had seen no block for 7 s.
  That backlog is the outage's.
- A hand-off first gets a *grace*: one block of its own, or 3.5 s. So complaints alone never stop blocks.
- A standing winner gets that grace too, less the time that it has led without a block of its own since another producer's last block.
  A winner that is not standing gets none. Nor does the *suspect*: the last producer whose turn made a block, lasted over 2 s,
  or was a failed hand-off, without being passed over.
- Once a gateway's word alone has ended a hand-off, then for the rest of that tenure it ends another
  producer's only if a standing producer has yet to have its first turn, or the turn has lasted a minute.
  Otherwise it takes two gateways. So a lying gateway needs a minute to pass the job round three standing
  producers and back to its accomplice. Hostile producers cannot use up an honest gateway's word for longer than that minute.

A standing producer's slack doubles, up to 16 s, for each time in the last minute that *every* standing
producer within reach has failed a hand-off. A turn whose producer was out of reach does not count. So a slow network gets the time that it needs, and a hostile
producer cannot buy any [unless it can make the honest ones fail](#known-limits). Junk can cause backlogs, so
a producer's hand-offs that made a block and ended in `backlog` or `censored` count as one failure together. Once a lap has failed, every turn lasts at least 250 ms.

After a hand-off the producer gathers locks and transfers for 300 ms, and proposes. While the slack is doubled it waits longer for a quorum's
locks. It waits longer for the other signers' only as often as it has missed a lock at this height, since liars can always withhold theirs. It has the backlog
already: gateways send each transfer to the acting producer first, and then to every standing producer and to a winner
that has yet to lead. They do not guess which of those comes next, since liars who hold an election back can make any guess wrong. That block need not keep the interval, so a failing producer's last, empty block
delays nothing.

### Dates and pace

A block's date is its producer's clock, or 1 ms after its parent's date if that is later. Clocks can be wrong, so the pace of
blocks does not rest on dates. A signer applies three rules to a new block:

1. **Not ahead.** The date is at most 5 s ahead of the signer's clock, or else exactly 1 ms after the parent's. So no producer
   can push dates that are already in the future any further.
2. **Not held back.** The date rises by an interval, or else is at most 5 s behind the signer's clock. So no producer can stop the dates.
3. **Not early.** The signer counts an interval of its own elapsed time for each block, and delays its pledge while blocks are more than 5 s
   ahead of that count. So no producer can make blocks come faster, beyond making up for a time when there were none. The count
   allows a thousandth for clocks that run at different rates.

A hand-off's first block is free of the last two rules. A producer counts its interval from the last block's date, or from a sixteenth of an
interval after it first heard of that block, if that is sooner.

**Old dates end a turn.** Rule 2 lets a slow producer's dates fall ever further behind, and while the base chain stands still a node commits nothing after a block that is dated
six base intervals ago. So a signer ends a turn as `late` once it has lasted a base interval (at least 10 s), if a block is signed whose date is older than that time and the slack together, and a standing producer
can take over. The block itself is not refused. If it is the signers' clocks that are ahead, blocks therefore go on, with one more hand-off in each base interval.

A producer whose turn ended as `invalid` suspects its own clock, unless it did so in that turn already. Throughout its next turn it dates each block by the least rise that the rules allow, and counts
a whole interval from each block to the next. So producers whose clocks are ahead cost one lap of hand-offs in each tenure, and do not stop blocks.

For example, at 12:00 every clock is set to 13:00 for six seconds, and three blocks are dated about 13:00. When the clocks are right again,
blocks go on every 2.1 s, dated 1 ms apart, and nodes raise `future_tip`. At 13:00 real time reaches the dates, which then follow it again.

### Why blocks resume

Suppose that 70% of weight and one standing producer are honest and connected. With no block, every honest
signer soon has cause, and keeps it. Their readies reach the honest producer, which opens the next turn for
everyone. No election begins before a block or a lap, so its own turn comes. Only honest signers can end
that turn, and each gives it a whole wait. If that is too short, laps repeat and the slack doubles.

## How a block reaches the signers

The producer does not wait for the seal. It streams a block in *chunks* while it fills it, so that signers have checked
nearly all of it by the time that it is proposed.

- **Two hops.** The producer sends each chunk to a few *relays* in each region, and each passes it to its neighbours.
  Everyone has two relays. They are drawn afresh for each chunk, by weight, because liars are bounded by weight and not by number.
- **Repair.** A node that still lacks a chunk asks a neighbour, also drawn by weight, and then ever farther afield. No lot falls on a signer that has just forged one.
  After 160 ms it also asks the heaviest signers, with over 30% of the weight between them, if their copies would add at most a quarter to the stream. Then no run of bad lots holds the block up.
- **The window.** Signers report how much of the stream they have checked, and the producer stays less than a second ahead of
  a quorum. The window does not close below a backlog of the peak. How long signing took plays no part, since a smaller block does not cure distance.
- **After an outage.** Once no block has come for 7 s, and until 16 s after the backlog that follows has gone, only reports open the window. A slow link might never carry
  a whole backlog within one turn. The same holds for a block whose parent is not yet signed, since an outage may be beginning.
  If a quorum is over 0.6 s away and back, its reports could not clear a backlog, so the 16 s count from the outage itself.
- **A report is not a vote.** Liars can report a stream as checked, and then leave its block to the slowest signers. So if a block of over 28,672 transfers, or 8,192 over the promises, outlasts
  its producer's turn, then until it restarts that producer's [spare](../docs/protocol/floods.md#what-a-producer-owes) transfers keep pace with every signer that is reporting. Its blocks may still hold a quarter more than the promises.
- **A flood is held to what lying relays cannot stop.** Spare transfers fill a block at 19,000 a second, or up to the sum of the promises if that is more.
- **Three hops when busy.** Above about 40,000 transfers a second the producer spares its uplink with a deeper tree, whose
  relays take turns. Mute relays can break that one, so only a network whose promises add up to over 27,000 a second uses it, or one with over 16 MiB of backlog in a block.

### Fetching a block

A node whose chunks do not add up to the proposed block must fetch it. So must a node that first hears of a block from a certificate. The
producer may be hostile, and the peers that it asks may hang, so the rules of fetching leave them little to choose:

- **Runs.** A block is fetched in *runs* of 1,024 transfers, 32 at a time. Each is checked alone against the header. A peer can withhold or
  falsify only the runs that it was asked for, however large the producer has made the block.
- **One fixed wait.** The producer is asked first, and then near signers. Whenever a run has not come for 170 ms, another peer is asked for it too,
  and the earlier calls stay open. No wait is learnt from how peers have behaved, since a producer could teach nodes to be patient.
- **By weight.** That other peer is drawn by weight. With 30% of the weight lying it is honest seven times in ten, even if the liars
  are 137 of the 200 signers. Other members together count for a tenth of the signers' weight, and non-members are asked last.
- **Few copies.** If a node's own link is slow, every run is overdue, and copies would slow it further. So second calls are rationed: each run
  that arrives earns half a call, and one that overtakes an earlier call earns one more.

A node that is many blocks behind waits a second in place of 170 ms. It asks listed gateways first for old blocks. It asks every peer which snapshots it
has, and takes the one that most weight offers. The weights are those of the newest signers that the anchors name, since its own tip's may have retired. So are the gateways and standing producers.
If no snapshot has over 30% of the signers' weight behind it, as when most signers have lost their data, liars may outweigh the honest offers. The peers that make offers then take turns
of a minute, so that each is tried. Turns double after a lap in which one ran out, so that an honest peer on a slow link gets through in the end.
[Bounds](../docs/reference/bounds.md) has the limits of every other frame and call.

## Anchors and finality

An *anchor* is a height, a hash and a signature certificate, posted on the base chain by anyone. It
covers every block up to its height. A block is `anchored` once a covering anchor is in the base
chain, and `final` when that anchor is 6 deep. Every node that ever starts must check the anchors again, so a
base block has room for only a few: the four that burnt the most, and the newest that each standing producer has signed. Junk can
take the four *open places*, and no standing producer's. Who is standing is read from the settings after the last valid anchor, which
every node knows, so every node counts the same anchors.

That alone would let someone buy finality off. Suppose that a switch replaces standing producer A by B, and A dies before the
switch block is anchored. B has no place until it is, and an outsider buys the open places. So once finality *lags*, by six base
blocks since the last valid anchor or since its block was made, every signed anchor counts. B's then does, and the lag is over.

The acting producer posts anchors. Every other producer does too, once a block has gone two base blocks without one.

The base chain is the judge. Anchors are read in base order, and one is valid if the signer set in
force after the last valid anchor certified it, it extends that anchor, and no switch block lies between the two. No node follows a chain
that contradicts a valid anchor, so even someone with every signer's key cannot give a new node a
false history.

An anchor *extends* another if its block's parents lead there, or if its header's history root holds that block. For an honest
block both are so. A new node uses the first for the newest 20,000 blocks or so, and for older anchors the second, which takes one
*link* of a kilobyte in place of all the heads between. It still checks each anchor's certificate, in base order, with the set then
in force, and every switch. A forger can make the two disagree, so an anchor is dismissed only once both are shown to deny it.

Outside its assumptions the system fails loudly. A rival certified chain that contradicts a final block
is kept as evidence. One that forks above the final height, or is anchored with its headers withheld,
raises an alarm and stops confirmations; what is final is still served. A reorg that drops a final
anchor raises an alarm, and the chain is anchored again.

| Alarm | Raised when | Halts | Ends |
|---|---|---|---|
| `rival_chain` | A certified chain forks above the final height. | yes | by `acknowledge-alarms`; but not while the node's chain contradicts a valid anchor |
| `rival_withheld` | A rival to one of the node's blocks is anchored, and its heads do not come in 5 s. | yes | by `acknowledge-alarms` |
| `heads_withheld` | A block above the node's tip is anchored, and after 5 s signers with 70% of weight have said that they lack it. Once the anchor is final it may have retired them, so they count for only six more base intervals. | yes | when the heads come |
| `heads_missing` | The same, without that quorum: the node may only be cut off. It commits nothing beyond the last valid anchor. | no | when the heads come |
| `blocks_missing` | The blocks behind a valid anchor have not come for 2 minutes. | no | when they come |
| `block_withheld` | The next block has had a certificate for 30 s, and no peer shows the block. The node waits, since the block may be saved. | no | when the block comes, or a head that shows it to be a rival's |
| `finality_lags` | A block has had no anchor through six base blocks and six usual base intervals. | no | when it has one |
| `final_dropped` | A base reorg drops a final anchor. The final height stays. | no | by `acknowledge-alarms` |

[The operator's guide](../docs/operate/alarms.md) has these and the alarms about disks, buckets, keys and clocks.

A node keeps the heads and the link of an anchored rival and serves them, so that one which starts after the forger
has left can dismiss that anchor too.

## Changing the signers

A *switch block* carries the next [settings](../docs/operate/change-settings.md), and the next signer set if that changes, with the approval of a quorum of the old set, which also
signs the block. It begins a new *epoch*. Approvals and mandates name the epoch by its number, so neither counts twice, even if the signers stay. The new set starts at the next height, by saying ready for the turn that the chain
last recorded, and for its base tip's if that is higher. A new standing producer joins that tenure's ranking; if the recorded turn would then be
another producer's, signers ask for the attempt after it. Mandates of the old epoch no longer count. A
switch block gets an anchor of its own; once that is final the old keys can do nothing. In a set of
four or more, no signer may hold over 30%.

**A switch waits until its signers could sign.** Anyone can offer the public approvals, and a set that never signs can never be replaced. So for a switch that changes the
signers or the rule version, each present signer asks the next set twice a second. While 70% of that set's weight says that it follows the chain, holds its vote keys and
knows the rules, the signer *vouches* for the switch to the producers. One that has lost its votes counts only once a quorum has [answered it](../docs/protocol/recovery.md).
One whose disk is full does not count if the signers change. One that is still fetching blocks which may be in no bucket does not count for a signer that has the highest of them, since those who leave may have the only copies.
A switch that removes a standing producer waits in the same way for one of the next standing producers,
one that unlists a gateway for one of the next listed gateways, and a new rule version for one of each.

- A producer includes the switch only while a quorum vouches. A signer ends a turn for leaving it out only while it vouches itself. So if the next set dies, both stop together.
- Liars can ask to end turns without vouching, so that no honest producer may include the switch. So a signer ends turns for a switch for only one lap of the ranking in a minute, or in a tenure if that is shorter.
- A signer asks once more before it pledges for the block, unless a quorum has pledged already. So a hostile producer that includes the switch only loses its turn.
- A producer whose turn failed with the switch makes one block without it, so signers that vouch and do not pledge cannot stop blocks. If the switch fails it again,
  it leaves it out for a minute, so that such failures do not add up to a longer slack. A switch that has failed goes behind any others, and that pause holds up none that has yet to fail. If no block comes without the switch either, it tries the switch again at once, since signers whose disks are full vote on nothing else.
- Turns that fail over a valid switch block double the slack only once, unless a whole lap has had no block. Otherwise each switch that liars vouch for would double it again.

Nothing can save a chain whose next set loses its keys after it has answered for the last time.

## Coming back

On every start a node reads the base chain, sends a fresh nonce to the signers, and waits for signed
answers from a quorum. Each proves that signer's highest decided height. The node catches up to the
highest, H, and to the newest anchor, before it votes, proposes or answers a client. A signer with an
intact vote journal answers at once and counts itself, so a whole cluster can restart. On its way it
signs a decided block, but never votes at a height that an anchor covers: the set of that height may
have retired since, and then its certificates prove nothing.

A node that was paused or cut off reads the base chain again, as one that restarts does. Once six base intervals have passed
since its last reading and since the date of its last block, it commits nothing and believes no report of a rival: the signers
that it knows may have retired. A chain that is making blocks therefore needs no base source, but one that stalls for that long does.
A Bitcoin node that was cut off too still answers, and a forger may mine for it alone. So its reading counts only while its tip is under six base intervals old,
and its six newest blocks are all under twelve. The simulator mines every block itself, so its answer counts however old its tip is, if that tip is the node's own.
By the same rule, signers who may have retired cannot vouch that a gateway is current.

A signer has *lost its votes* if its journal is missing, damaged or visibly a copy, or if it finds a
vote of its own in a certificate and not in the journal. It looks in the certificates that peers show it, and in those of
its last 1,024 blocks. It then needs a quorum of *others*. It may
have voted at H+1, so it sits out until that is signed without it, and until then counts towards no quorum. It meets other nodes' questions with an *abstention*, which says that it has lost its votes, and how far its blocks go, so that they catch up to those. It asks from the moment that it starts, and
keeps the answers while it fetches the chain, so a second signer may lose its disk in the meantime.

A peer that is past a switch has a tip that the asker cannot check. So its reply also has the certificate of the block that ended the asker's epoch, and H is at least that block.
While witnesses are short, a node asks non-members for that certificate too, since the switch may have brought them in.

**Across a switch** a node counts the answers again, by the new set, and drops every certificate that it checked by the old one.
The new set did not sign the block that brought it in, so H is then at least that block. If the old set's answers ended below the
switch block, that block was signed after the node started, and the node need not ask again.

**Old disks.** A journal that was rolled back looks like that of a signer that was merely down, and most of a quorum may be in that state.
Say that signer D is down while A, B and C confirm block 9. All three stop, and B and C come back on images from block 8, beside D.
They are a quorum, and none of them knows of block 9. So every node that starts also needs a *witness*, and is `wary` until it has one:

- *Active* signers with over 30% have answered. Every quorum has one of them, so an ordinary restart waits for nothing more.
- Or else every listed gateway has answered, or every signer has. Where several gateways are listed, the signers also need one of them, except before block 1. A gateway saves a block before it confirms it. Unless both kinds
  have all answered, the node gives the rest, and the standing producers, 5 s; and 5 s more if it had no witness by then. A signer whose loss of votes
  was accepted has nothing to tell, so it counts as missing here until it is active. So does a gateway whose `data` is visibly a copy, or is new and was not made by `init`.
  A gateway whose tip has been set back by damage tells of the last head that it still has. It also notes each height apart from its heads, and counts as missing if they end below that.
- Or else nobody is left to wait for: every signer and every listed gateway has replied, if only to say that it lost its disk. The standing producers then get 5 s.
- Or else its operator has [released it](../docs/operate/recover.md#a-lost-quorum).

Either kind will do, so that one dead signer, or one dead gateway, cannot keep the chain from starting after a power cut. The signers need that one gateway
because they may all have been rolled back together, and while no listed gateway runs, nobody can pay anyway.
A signer is then held to the latest lock that it was told of, and passes that lock on. If that block has not come after a minute, and the lock is not its own, it asks everyone again,
and takes those who tell of a missing block at that height for missing themselves. It first shows each signer the certificate, so that one whose old disk
lacks its pledge finds that out, and it gives the block 5 s more. One whose journal ends below H also waits until
H+1 is signed, or every signer has answered, or 5 s have passed.

So with no liars, what a listed gateway has confirmed is never replaced while old disks are under 70% of the weight and that gateway keeps its
own disk. Beside liars, an old disk still counts towards the 40%, for one height. All this guards only a node that starts: a machine that is
resumed with its memory asks nobody, which is [a known issue](../docs/known-issues.md).

**A producer** may have opened a turn and proposed at H+1 before it started, and told only liars. A second proposal would convict it. So until H+1 is
signed it resigns an election, and also the first turn that it sees. It does so whatever its journal holds, since that may be an old copy.
A new network therefore gets its block 1 from a hand-off.
A signer saves a turn before it asks for the next, so the answers name that turn even after a power cut.

Every API reply carries a token with the height and base work that it reflects. A gateway that is
behind a client's token waits briefly and then refuses, so no client goes back in time.

## What a producer owes

Strangers choose how long a queue is. If a producer answered for every wait, then any flood would look like a failing producer, and each
hand-off would make the flood's backlog worse. So the settings promise each listed gateway a rate, 5,000 a second by default.

**The gateway picks which transfers are *owed*.** It takes one executable transfer from each client in turn, or more from a client with a
higher weight, and times each from the picking. At most 4 s of the rate is owed at once, or two intervals of it if blocks are slower than 2 s. Below the promised rate, every transfer is owed as it
comes. Owed transfers go first on the link, in the signature checks and in the block. The rest are *spare*, and fill what signers can check
by the seal. The producer does not pick, because it would pick its own transfers.

**Blocks are *full*** while one of the last two carried the sum of all the promises. With five gateways and 2 s blocks that is 50,000 transfers.

- A gateway always complains of what is owed, since a producer can fill blocks with its own transfers.
- Unless blocks are full it complains of spare transfers too. Otherwise transfers that never confirm could use up its promise for nothing.
- When a twin voids many waiting transfers, the spare ones behind them are excused 300 ms for every 24,576, and 3 s at most, or an interval and a half if that is longer. The voided ones kept
  the link busy, which is not the producer's doing. What is owed goes first on the link, and gets no excuse. While so many clients have spare transfers
  that a wallet waits over an interval to be owed (10,000 by default), the excuse is one interval at most.
- In a flood, more becomes owed while a turn fails than the hand-off's first block can take. So if blocks were full before the hand-off, a busy gateway that this
  block serves makes the rest spare again, and picks it anew at the promised rate, oldest first. The block also counts as full. Busy means that a second of the promise was owed.
  A transfer is excused in this way only once, or each censor in a row would restart its clock. At a later hand-off it stays owed, as do those ahead of it.
  So does whichever transfer a client has picked with the turn that it got back, or each censor could put the same clients ahead of a wallet that is not yet owed.

For example, five addresses offer one gateway 100,000 a second while a wallet pays once. The wallet's transfer is picked within one round of
six clients, and is in the next block. Most of the flood is spare, and nobody is blamed for its wait as long as blocks stay full.

**A twin gives no transfer an older clock.** At each nonce a gateway counts on one transfer. When that one can no longer execute, the sender's
later transfers lose their clocks and their picking. Say that a wallet gives gateway A nonces 0 and 1, and gives gateway B a *twin*, another
nonce 0, that empties its account. The twin wins. Just after that block is sealed, the wallet gives A a cheap nonce 1. So A has had an executable
nonce 1 all along, and the producer has had none; but A times the cheap one from its own arrival. A twin that leaves the later transfers
executable restarts no clock, or a producer could hold a gateway's whole promise for one fee a block.

**What cannot be served is refused.** While blocks are full, or none has come for two intervals, an outbox holds about three times what the last block took from it, and at least 8 s of
the promised rate, or four intervals of it if blocks are slower than 2 s. Beyond that, a client that holds its equal share gets `overloaded` before any signature is checked.

- A client with fewer than 16 transfers pending is never refused for load, and more accounts win a client nothing.
- A transfer in the middle of its sender's nonces is refused only at twice the share, since refusing it strands the later ones.
- Transfers that cannot execute count only against the client that brought them. A client may hold a share of those too, or a quarter of
  one for three blocks after a refusal, since what follows a refused nonce would be checked only to wait.
- Beyond that limit a client gets one more share, only for nonces that are near its sender's next. So a backlog that is retried in no order still drains.
- The room grows by the promised rate for every second of an outage, and up to fourfold while each block takes more than the last. So the outbox
  takes neither an outage at peak nor a sudden rise in load for a flood. A gateway that runs out of processor time may still refuse requests.

**Choosing the rate.** One promise must cover the network's whole peak, since all wallets may turn to one gateway. All the promises together must
be well inside what the slowest quorum can check, or honest producers are blamed in a flood. `quillway genesis` and `quillway settings propose`
print the sum, and refuse one that does not fit in a block. [The guarantees](#known-limits) say what this design gives up.

## A gateway that is cut off

A gateway that has heard no heartbeat for 600 ms, or whose next block is 700 ms late, asks the signers and the other gateways
whether they are in touch.

- If a gateway is, it becomes the *detour*: transfers go to it as well, and blocks are fetched from it.
- Otherwise, if after 500 ms the signers that do not answer are a quorum, the gateway is **`cut_off`**. So it is if the chain goes on
  under a producer that it cannot hear, and its transfers are being left behind.
- Otherwise no block can be signed without signers that it reaches. The chain is stalled, no gateway would do better, and wallets wait.

A gateway is also `cut_off` if for 5 s it has lacked a block that a quorum says it has, as when its disk hangs or is slow.
So is one that is not listed, if it has no link to a listed gateway, its transfers are overdue, and a block of the last 10 s has brought those of others.

The answers are not proven. They move wallets, and never a vote or a confirmation.

## A gateway that is current

A gateway that has just woken from a pause hears heartbeats and gets new blocks, as one that is up to date does. If it trusted those signs, it
would tell a shop that a confirmed payment does not exist. Nor can it trust a block's date, which the producer chooses and its own clock may misjudge. So it asks each signer twice a second
what it has signed. It answers a read with no token, or says `not_found`, only while it is *current*:

- signers with over 30% of the weight have said, when asked in the last 2.5 s, that they have neither signed nor seen a later block. No block can be signed
  without one of them. A signer that has not caught up does not count, since its disk may be old.
- A gateway that hears under 70% of the weight also has each listed gateway, and each one named in `peers`, ask the signers for it. That gateway could lie, so the question has a nonce,
  which each signer signs with its answer. The other gateway can then leave answers out, but cannot change one or repeat an old one.
- Nobody's word counts from the time when signers with over 30% say that they have a later block. Those who vouch may be [liars and one late signer](bugs/bug-gateway-liars-vouch.md).
  Nor does it count while the base chain has an anchor of a later block, with a certificate of the signers in office.

Being current rests on the gateway's own clock, and a virtual machine that is paused stops that too. So each such request also waits until signers have vouched in answer to a question
that was asked after the request came. All waiting requests share one round of questions. With 200 signers a round begins at most every 100 ms.

A machine that is resumed from a snapshot with its memory has also forgotten what it showed as final. So a read with no token of anything that is not yet final, the status included, waits until such signers say
that they have no more blocks, no higher final height, and no anchor in base blocks that it lacks. If signers with over 30% have more that is anchored or final, the gateway asks its base node anew, and refuses the read unless it catches up within 3.5 s, or 1.5 s for the status.
If they say nothing, it answers, and says that the answer may be old. It does the same for the status once it is cut off, or has been behind for 8 s.
A transfer that is sent again is such a read, so [some replies to a submission](../docs/reference/api.md) wait too.

A gateway that has lost its base node still gets blocks, and so stays current. While signers with over 30% have more of the base chain, or its base node has been silent for 9 s, it marks the token that it gives a new client. Once they have had more for 5 s, it fails `/readyz`, and its status has `base_lags`.
A client that doubts its own token never gives it up for a marked one, since less may be anchored or final there. Nor does it while the gateway's status has less anchored or final than the client has shown.
If the token's height exists, the client keeps its base work until a block that was signed after it is final there, since that gateway's base node may have lost its peers.

For example, take a chain that stalls because 40% of the weight is down. The other 60% vouch for the gateway twice a second, and it answers everybody.
If only 30% are left, the gateway cannot tell that stall from a partition in which the rest go on. It then serves only reads that bring a token, and says that those answers may be old.
It does the same if the stall began after most of the remaining signers had signed the next block, since that block may have been confirmed elsewhere.
In that case it stays ready, though, since no gateway can confirm more.

## Known limits

Each limit here comes with the reason why it stays. [Those that could be fixed](#open-bugs-and-missed-targets) come after the others.

### What can be lost or forged

- **`pending` is not saved.** A gateway that restarts forgets what is pending, and which transfers it had rejected. Wallets send again.
  A transfer is saved only by 70% of the weight, so a copy on one gateway's disk could promise no more than the wallet's own.
- **Old blocks live only in gateways' buckets.** If every bucket is lost, balances and nonces survive, but old transfers and their
  receipts do not. A bucket [inside a gateway's `data`](../docs/operate/archive.md#where-history-lives) does not count, and signers keep their copies.
  Gateways then raise `history_gap` and say `unavailable`, never `not_found`.
  They still confirm and archive new transfers, but are not ready until their operator [fills the hole or declares it lost](../docs/operate/archive.md#holes). The shipped proxy goes on using them
  while none is ready; one that follows `/readyz` alone would not.
  Signers can drop a block only on some keeper's word, and no proof stops a keeper from losing it later. The other choice is `retention = "all"`, with which a signer keeps everything.
- **Archiving past a hole needs the hole's heads.** Gateways put every head in their buckets, and every signer keeps them all. A signer with a new disk takes
  hours to fetch them again for each year of the chain. If all buckets are lost while no signer has them, nothing more can be archived, and signers keep every block.
  The chain has only hashes of old heads, so nothing can make them again.
- **If too many listed gateways stay away, signers keep every block.** Where one or two are listed, one is too many. When the signers' disks are full, payments
  stop until the gateway is back or [is unlisted](../docs/operate/recover.md#a-disk-that-fills). If all the gateways that signers [wait for](../docs/operate/archive.md#who-keeps-a-block) lie, signers drop a block that is in no bucket.
  Two honest gateways with buckets rule that out, however many others lie. One does not, if two others lie.
  A signer whose disk is full must either stop or drop what may be the last copy, and P5 rules out the second.
- **A disk image that is rolled back cannot be told from a signer that was down.** Never restore the vote journal. [Witnesses](../docs/protocol/recovery.md) keep old disks from
  replacing a confirmed block, unless 40% of the weight has them, no more than 30% kept running, every signer that remembers is away, and no listed gateway remembers
  either. A gateway on an empty disk stands in for no signer that is away, but one on an image that was rolled back does. Those who come back then see just what they would after a power cut that killed one signer, so a rule that waited there would let one dead signer stop the chain.
- **A machine that is resumed with its memory does not know that it has gone back.** Its node never starts, so it asks no witness, and sees only what a pause would show it. Signers with 40% of the weight
  can then [replace a confirmed block](bugs/bug-rules-1.md), and a gateway can [take back what it had shown](bugs/bug-gateway-resumed-snapshot.md). Both are known issues.
- **If over 30% of the weight loses its votes at once, the chain waits for operators.** Those signers and liars could have been a quorum, for a block that no honest signer with a journal has seen.
  Nothing tells that from there being no such block. If 40% or more [accept the loss](../docs/operate/recover.md#a-lost-quorum), a confirmed block can be replaced.
- **Only a signer set can replace itself.** If over 30% of its keys are gone for good, the chain stops for good. Nobody can tell lost keys from signers that are
  cut off, so any rule that let the rest replace them would let both sides of a partition do so.
- **70% of the present keys can stop the chain,** with or without an alarm, and can rewrite what is not yet anchored.
  Their certificates are all that tells a real block from a forged one, until the base chain has an anchor.
- **A receipt alone proves only `confirmed`.** More takes [base blocks that the verifier trusts](../docs/wallets/trust.md#proving-final). A whole retired
  set can forge one for a wallet that never saw the switch, and anchor it too: only nodes judge anchors in order. Such a wallet finds out at the true switch
  only if the forgery held a switch, or a block at or above the true one's height that it has met since it last started. Retired keys can also stop a wallet that has seen the switch, unless it shipped with it.
  A proof cannot show that no earlier anchor exists, and a wallet that has met two histories cannot tell which came from the forger.
- **A hole rests on the gateways' word.** If all that a client asks agree, they can name one that is not there, up to the newest proven block, and a caller that goes on after it misses the payments in it.
  Nobody can prove that he lacks data. One honest gateway that has the blocks ends the hole, and the caller is always told of it, unless it lies before a cursor that has no balance.
- **A read with no token can miss the blocks of the last interval and 2.5 s.** It seldom misses any, since the gateway asks the signers after the read has come. The bound rests on the
  word of signers with over 30% of the weight.
  [Lying signers can mislead a gateway that is cut off](bugs/bug-gateway-liars-vouch.md), which is a [known issue](../docs/known-issues.md).

### What can cost time

- **A node that restarts while there is no quorum answers nothing** until there is one. Nor does a gateway that restarts while its base node is down, or behind the signers'.
  A node cannot tell its own disk from an old one, and less than a quorum cannot assure it that it has caught up. A gateway on an old disk would take `final` back.
- **A node whose last block is six base intervals old must read the base chain before it commits another.** Until then it cannot tell a stall from signers who
  have retired. So an outage that long ends only once the base chain is within reach. On Bitcoin it must also [have grown lately](../docs/protocol/recovery.md).
- **Clocks that stay wrong cost hand-offs.** Signers [end a turn whose dates are old](../docs/protocol/turns.md#dates-and-pace), and cannot tell a producer that holds its dates back from their own clocks being ahead.
  With every producer's clock ahead, and those of 40 to 60% of the signers, blocks have come [27 s apart](bugs/bug-finality-1.md#a-producer-that-held-its-dates-back).
- **An approved change can wait a minute.** Signers end turns for a switch for [only one lap in a minute](bugs/bug-operators-4.md), and a hostile producer that has the job after that lap can leave the switch out until the minute is over.
  Signers cannot tell it from an honest one that lacks a quorum's vouches, and with no limit liars made every block cost a hand-off. It is [a known issue](../docs/known-issues.md).
  It can wait longer [behind changes that liars vouch for](bugs/bug-rules-one-switch-keeps-another-out.md), or [if producers' uplinks are too slow for it](bugs/bug-turns-large-switch.md#what-is-still-open).
- **Whoever keeps a producer's transactions out of the base chain stops finality,** and `finality_lags` is raised. On Bitcoin that
  takes outbidding its fee for whole blocks. The simulated base chain has no fees, and keeps room for ranked and founding producers, and for those that its `funded` setting names.
  `final` means that the base chain holds an anchor, and its miners choose what it holds.
- **Junk on the base chain costs later nodes a little.** Up to four false anchors count in each base block, at 1.3 ms each, and every other
  costs at most 42 µs. Whoever pays for those four all year adds about 270 s to a new node's start.
  Anyone may post, and only a check tells junk from a true anchor.
- **Liars can cost time.** A producer that withholds certificates keeps signers about a second behind without being replaced.
  A signer that once forged delays one block by half a second when a quorum first needs it again.
  A node that withholds a message looks just like one on a slow link, so any limit that lets slow links work leaves a liar that much time.
- **Liars can fill signers' links.** A producer can have a signer pass on eight copies of its streams, up to about 560 MB at the
  default block size, or 4.5 s of a gigabit link, by calculation. Lying signers can ask for blocks at 256 MiB a second. The bounds on waiting assume links to spare.
  A signer cannot know that a block is useless until it has passed it on, nor that a peer who asks for one has it already.
- **A gateway that is not listed is only a client of a listed one.** It has a wallet's share there, unless that gateway's operator names it as a peer,
  and all such gateways together get half a core. A sponsor that drops its transfers holds them for 3.5 s, until the next is tried. While every
  listed gateway is down, nobody pays. Nothing here stops a flood that fills a node's wire.
  Keys cost nothing, so any room that was promised to every gateway could be taken by one attacker.
- **If signers cannot check the sum of the promises, a flood still causes hand-offs.** [Keep the sum well under](measurements.md#overload) what the slowest quorum can check.
  A producer that owes more than signers can check looks just like one that holds payments back.
- **A producer that pays for full blocks, and has many addresses, can hold wallets up.** A gateway picks from its clients in turn, so with K
  addresses a wallet waits K divided by the promised rate before it is owed: 10 s with 50,000 addresses, and then 2 s for its block.
  A gateway [cannot tell those addresses from people](#an-attacker-with-many-addresses).
- **A client that needs more than its turns waits with the flood.** With six busy clients at a gateway, each is owed a sixth of the promised rate.
  The rest of its transfers are spare. Give a large honest client a weight.
  Without one, nothing tells it from a flooder.
- **A sender whose nonces are spread over gateways is owed only its next run of them.** A hostile producer can give it one run in each block. So the
  shipped clients keep each sender at one gateway.
  A gateway cannot tell a nonce that another holds from one that was never sent. If it complained of what waits behind a gap, anyone could replace any producer for no fee.
- **Disks that stall on over 30% of the weight stall the chain,** since a vote must be on disk before it is sent. With 32 test networks on one disk, syncs took up to 5 s and waits up to 21 s.
  A producer whose disk stalls is replaced, and a gateway whose disk stalls [sends its wallets on](bugs/bug-storage-7.md).
- **Times need processors to spare.** On starved cores a backlog took [a minute and a half](measurements.md#worse-runs) to clear (7741a2f).
  A backlog shrinks by capacity less arrivals, so no rule bounds it when the two are close.

### Open bugs and missed targets

These are not known to be impossible to fix. The README's [known issues](../docs/known-issues.md) list every open bug, worst first, and say what to do about each.
Those below are some of the ones that cost time, and give no wrong answer. Each has a test that is expected to fail, except for two that have not been timed again: the minute with no quorum, and the flood of dear reads.

- **A hostile standing producer can make wallets wait longer than the target of 8 s,** as [the search above](measurements.md#how-long-an-attacker-can-make-a-wallet-wait) shows. [More](bugs/bug-turns-held-elections.md).
- **In a flood, a hostile producer that takes over by a hand-off gains 3.5 s more** than that search shows, once for each payment. [More](bugs/bug-pool-hand-off-in-a-flood.md#a-censor-that-takes-over).
- **Transfers that never confirm, from many addresses or accounts,** can cost an honest producer its turn through a far gateway. [More](bugs/bug-pool-3.md#what-is-still-open).
- **While finality lags, junk anchors cost more.** Usually four in a base block count, at a pairing each, and one more for each standing
  producer that is hostile. In a lag every signed anchor counts, so whoever pays to fill such a base block adds a pairing for each of
  his anchors to every later start. A working standing producer ends the lag with that block. [More](bugs/bug-finality-8.md).
- **Promises that add up to more than about 27,000 a second rest on honest relays.** A busy producer then uses its deep tree, which mute relays can break.
  Under smaller promises [only a backlog of over 16 MiB takes it there](bugs/bug-pool-1.md), which is [a known issue](../docs/known-issues.md).
- **On thin links, new payments wait behind an outage's backlog.** With uplinks of 20 Mbit/s they waited about 30 s, against a target of 10 s. [More](bugs/bug-promises-2.md).
- **A gateway that is offered ten times what it can read confirms less than it could.** With bare requests it loses about a sixth, and at four times [it keeps its rate](credit-and-priority.md).
  With wallets of the shipped Go client, a gateway on an eighth of a core [fell from 600 payments a second to 182](bugs/bug-gateway-reads-starve-payments.md), which is [a known issue](../docs/known-issues.md).
- **After a minute with no quorum at peak,** the longest wait was 74 s, and gateways [refused some requests and were slow to read](measurements.md#floods-and-outages) for several seconds (5c0eb82).
  The clients have since [stopped sending most of those requests](bugs/bug-clients-retries-in-an-outage.md), but blocks now [clear a backlog more slowly](bugs/bug-pool-1.md). The run has not been repeated.
  In simulated time, which does not count processor time, [the target is met](bugs/bug-gateway-after-a-minute.md).
- **A read with no token waits for the signers,** which can take [over 250 ms across the world](bugs/bug-gateway-paused-machine.md#what-it-costs-measured).
- **With all of `abuse`'s attacks at once, at full size, wallets that share a carrier's address waited 6 to 10 s,** against a target of 3 s. That address needed more than one address's share.
  With a weight, they waited 2.4 s. [Those runs](refused-work.md#found-and-not-mended) were on a busy machine.
  [No rule can tell that address from attackers who copy it](bugs/bug-gateway-busy.md).
- **Liars that report progress and do not sign can cost each producer one turn** in a flood, after each of its starts. [More](bugs/bug-blocks-reports-without-votes.md).

### What has not been tried

- **Bitcoin has been run only on regtest.** [A public network needs more](../docs/operate/bitcoin.md#what-a-public-network-would-still-need).
- **The checks have limits too.** The lab's power loss drops unsynced writes, but not unsynced renames; only tests on an
  in-memory file system cover those. The simulator models signatures, disks and catching up, and its transfers are only times.
  There has been no outside security audit. [The tests' newer faults](faults-that-were-lacking.md#what-these-tests-cannot-see) have limits of their own.

### An attacker with many addresses

A gateway cannot tell ten thousand addresses, or as many IPv6 /56s, from ten thousand people. With N of them, an attacker
gets N shares of whatever is full, and each honest address is sure of only one:

- **Memory:** 256 MiB / N. At 1,000 addresses that is still 150 waits, or a block of 1,000 transfers. A wallet's one wait is cut short only
  at about 150,000 addresses, and is then told `pending`. Long waits and streams that are merely left open give way to new requests, whatever N is.
  Against requests that are renewed all the time, backends and readers of whole blocks suffer first, so give them partner keys.
- **Connections:** 65,536 / N, so with more addresses than that, idle ones are closed. A carrier's address is squeezed [far sooner](../docs/operate/gateway.md), and `abuse` plays no crowd that fills the connections. The shipped proxy leaves that choice to the gateways. It keeps
  a closed connection for a second, or for 30 s if the client has stopped reading, and has 20,000 spare places for those.
- **Handshakes:** half of the cores, shared in the same way. An address that leaves its handshakes unfinished gets about a hundredth of a share.
- **Time:** 1 / N of the cores. A wallet's occasional request still goes ahead of busy attackers', but each fresh address gets one costly
  request in, and one forgery into a shared batch, before it is known.

It cannot make an answer wrong, hold more memory than one address could, or stop the gateway following the chain. A client that shares an attacker's
address shares its share. Nothing here helps against a flood that fills the link or the kernel's queue of new connections, and the
kernel's socket buffers are outside the bound.

## Who keeps a block

1. **Signers** keep a final block until enough of the listed gateways say that it is in their bucket. Only gateways whose bucket is outside
   their `data` count, and a gateway that does not answer counts as one that has nothing. Enough is the only one; two of two or three; and all but one of
   four or more. They must have two buckets between them, unless all share one. If no listed gateway has such a bucket, signers keep every block, and
   say so. No shortage of disk makes a signer drop a block sooner: it [warns, and at last stops voting](../docs/operate/recover.md#a-disk-that-fills).
2. **A gateway** writes each 64 blocks to its bucket once they are final, and reads every object back. It vouches to signers only
   for what it has itself read back since it started, and only while its bucket answers. What another gateway wrote, it reads when a signer asks.
3. It reads and checks them all once more before it lets them leave its disk.
4. From then on it checks one segment a minute, and any that a client's read found wrong.

A block that is damaged on a gateway's own disk is replaced from peers, or else from its bucket.

**A signer with a new disk fetches those blocks again.** It starts from a peer's snapshot, and votes as usual. Then it asks the gateways and the
other signers how far the chain is archived, and fetches the rest. It raises `history_gap` until it has them. Wait for that alarm to end before you replace another disk.

Gateways learn that they share a bucket from its object `name`. Each writes 32 random bytes there when it starts, and all read them every second and
pass them on to signers. So a copy of a bucket gets a new name as soon as a gateway starts on it. A gateway that sees the name change reads again
whatever signers ask about, since the bucket may have been emptied. Signers [count two names as two buckets](keepers.md) once both have been given twice running.
Otherwise it believes a name only from the second answer that gives it, so that the old name and the new never count as two buckets.

An empty gateway starts from a peer's snapshot, reads the bucket's manifests, and fetches from peers only the blocks between the two.
Until it has, it is not ready, and raises `history_gap` while it fetches, though it already gives balances and confirms transfers. **With an empty bucket** the
gap is all history: it fetches every head, 64 in a round trip, and then every block, straight into the bucket. On an old chain, copy a bucket for it first.

## Holes

A hole is a run of blocks whose transfers a gateway has neither in its bucket nor on its disk. For example, a bucket fails over to a replica that
ends at block 255, the gateway's disk is lost, and signers have dropped everything below block 512. Blocks 256 to 511 are then a hole.

**A hole costs its own transfers, and no others.** The gateway writes those segments with their heads and whatever transfers it has, and goes on
archiving and pruning. It keeps asking its peers for the rest, and raises `history_gap`. Meanwhile:

- Whatever depends on the hole is `unavailable`, and the problem document names it as `hole`. That includes any id that the gateway cannot find,
  and any old transfer whose nonce is used, since either could be in the hole. It never says `not_found` or `nonce_used` of those.
- An account's history ends a page at the hole. `from_height` or `to_height` continues on its other side.
- `Incoming` and statements [report the hole](../docs/wallets/receive.md#when-history-has-a-hole) if every gateway has it.
- A signer that still has one of the blocks keeps it until the gateway has fetched it.
  So does a signer or gateway whose disk fails to read such a block, or reads it wrongly, since the failure may pass. It then drops no later block either. If the damage lasts and nobody else has the block,
  stop that node, and move the block's file [out of `bodies`](../internal/chain/doc.go), with any `.unread` file of that name.

**To fill a hole,** name a gateway that has the blocks under `peers`, or copy their folders under `segments/` into the bucket. The gateway
tries each missing segment again within 16 s, one segment at a time, and writes its [files for SQL](../docs/operate/archive.md#sql). A gateway that was stopped meanwhile writes those files
after its next start, so they can come some time after the hole has closed. Do not copy `indexes/`: a segment that a merged index covers is taken to have its files.

**If nobody has them,** declare them lost, as the alarm says, and restart the gateway:

```toml
[archive]
lost = ["256-511"]
```

The alarm ends, the gateway is ready again, and clients are told not to wait. A declaration counts for each segment of 64 blocks that it
touches. It deletes nothing and is not told to other nodes, so a mistaken one loses nothing. The gateway keeps looking, and a copy that turns up fills the hole.

A hole that opens under a merged index undoes that merge, if part of the index is lost too. Indexes are not merged across a hole, so each hole leaves a look-up some 30 to 50 more indexes to read on a chain a year old.

## What a gateway can still do

It cannot make a client believe a false balance, confirmation or rejection. These have no proof, so use gateways of
more than one operator, or your own:

- **Leave a payment out** of `Events` or `History`, which are for showing: a header proves what is in a block, and not what is missing from a list. It can do so to `Incoming` only just after a hole, where there is
  [no known balance to start from](../docs/wallets/receive.md#crediting-each-payment-exactly-once), and to a statement only if that says that it is not complete. Any honest gateway that answers prevents both. That is [a known issue](../docs/known-issues.md).
- **Name [a hole](../docs/wallets/receive.md#when-history-has-a-hole) that is not there,** since nobody can prove that he lacks data. Any other gateway that has those blocks fills it.
- **Say that an account does not exist.** Accounts are stored in the order of their opening, so no path shows that one is absent. Clients report zero only if every gateway says so, from a block no older than any that they
  have seen proven. So while one of your gateways is down, reading an account that has never been paid times out. For the same reason, a
  transfer from an account that has never been paid cannot be proven expired, and stays `pending`.
- **Show an old balance,** though none older than a block that the client has seen proven. An old proof is still true, and nothing in it says that later blocks exist. Among honest gateways the
  read token keeps every answer from going back; save `Token()` to keep that across a restart. The command line saves the highest block that it has proven (`Config.OnProof`).
  An honest gateway that is cut off says that its balance may be old, and the client then prefers a gateway that is current. With none in reach it shows the old balance, which is [a known issue](../docs/known-issues.md).
- **Hand out a token from the future,** which holds up reads at the other gateways for 10 s. Until then it looks like a true token that they have yet to reach. The client then asks with no token, which a
  gateway answers only if it knows that it is current, and goes on with that gateway's token unless that is [marked](../docs/reference/api.md). Payments rest on proofs and send no token, so a false one does not hold them up.
  A lie about the base chain takes longer to get past, since the honest gateway's base node may be the one that is behind. If the token's height exists, the client keeps its base work until a block that was signed after it is final at that gateway.
  It also keeps any token while that gateway has less anchored or final than the client has shown. So such a liar holds up the status, histories, streams and receipts for about an hour on Bitcoin, or for longer if the chain is stopped.
  Once the client has caught it, each further false token costs 10 s. Take such a gateway out of your list.
- **Show any base tip,** since a status has no proof. With a false token it can also have the client accept an older base tip from an honest gateway whose base node is behind.
- **Hide a change of signers** from a new client, and forge anything, if it also has 70% of the retired keys, which are all that such a client knows. A client that has seen the
  change refuses them, though they can [stop it](../docs/wallets/trust.md#when-the-signers-change) unless the change is in its shipped list. It cannot tell which of two histories is the forger's.

To write a client in another language, start from [formats.md](../docs/reference/formats.md) and a gateway's `/openapi.json`, and pass
[the test vectors](../client/testdata/vectors.json) as these two do. [A short one in Python](../sdk/python/quillway.py) shows how.
