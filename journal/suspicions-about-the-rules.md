# Suspicions about the rules

Reviewers and testers of 72e50e95, who wrote none of it, left these leads. Those about [gateways](suspicions-about-gateways.md) and [storage](suspicions-about-storage.md) have their own pages.

## True, and fixed

| Suspicion | Fix |
|---|---|
| Old disks replace a block that only a new member remembers. | [rules-2](bugs/bug-72e50e95-rules-2.md), from rule version 3 |
| Giving up a lock replaces a confirmed block. | [giving-up-a-lock](bugs/bug-72e50e95-giving-up-a-lock.md) |
| A signer that is far behind follows a fork. | [rules-8](bugs/bug-72e50e95-rules-8.md) |
| A gateway that hears no signers gives a lower status, or stays at `anchored` after a reorg. | [core-1](bugs/bug-72e50e95-core-1.md), [chain-9](bugs/bug-72e50e95-chain-9.md) |
| 256 strangers draw 256 allowances. | [crowd-of-strangers](bugs/bug-72e50e95-crowd-of-strangers.md) |
| A small coin stops bids. | [small-coin](bugs/bug-72e50e95-small-coin.md) |
| A restart of one byte costs a block's memory. | [restarts](bugs/bug-72e50e95-restarts.md) |
| A copy that was only a guess stops a signer later. | [copy-ahead](bugs/bug-72e50e95-copy-ahead.md) |
| A switch keeps the newer winner out. | [winner-at-a-switch](bugs/bug-72e50e95-winner-at-a-switch.md) |
| Slow disks cost a hand-off for each block. | [crawling-disks](bugs/bug-72e50e95-crawling-disks.md) |
| A longer anchor cannot replace the last on Bitcoin Core. | [longer-anchor](bugs/bug-72e50e95-longer-anchor.md) |
| A `/dev/vmclock0` with no counter ends the signer's warning. | [no-counter](bugs/bug-72e50e95-no-counter.md) |
| A damaged node drops the changes that it had saved. | [saved-offers](bugs/bug-72e50e95-saved-offers.md) |
| The last balances take only one block from signers' votes. | [blocks-in-votes](bugs/bug-72e50e95-blocks-in-votes.md) |
| With blocks of 5 s and a slack of 400 ms, an honest producer is `late`. | `isLate` allows an eighth of an interval. |
| Chunks do not add up, and 30% frozen costs more than it did. | [chunks](bugs/bug-72e50e95-chunks.md), which found no regression with 60 signers |
| The drill `any-size` fails by chance. | [Its reorg now waits](drills-that-failed-by-chance.md). |

## No bug, when it was played

| Suspicion | What was tried |
|---|---|
| A full signer will not vote on a pledged block of payments, so the notice behind that block never comes. | It votes on any block while a notice waits. `TestAPledgedBlockDoesNotKeepAFullSignerFromGivingANotice` passed with no change. |
| One change cannot both replace the simulator's key and add a signer, since its notice names the old key and so never becomes final. | We followed the guide on real processes: a new key, `base.simulator_key` on every node, and then that one change. It took effect, and a later payment became final. Nodes go by that setting, and not by the notice. |

## No bug, after reading the code

None of these was run.

| Suspicion | Why |
|---|---|
| A restart and a new coin between two tries burn a first bid twice. | A coin from others counts only once it is in a block. A bid names the next height, and the bidder asks for the tip before each try. So the second try is a bid for another height, unless that block comes between its question and the wallet's. |
| Wallets do not check the simulator's signature. | The base node is what a wallet is [told to trust](../docs/wallets/trust.md), on Bitcoin too. A false one can call a confirmed payment final early, but confirm nothing. |
| A producer that posts no anchors holds up its own removal. | The others post once a block has gone two base blocks without one, and progress assumes one honest producer. |
| A gateway logs `no_progress` as it thaws. | A step or a call to its disk that was under way did take that long. The alarm ends with it. |
| `last-balances` counts an old copy of votes as heard. | It looks like a disk that was only switched off, as [in a cold start](cold-start.md#what-is-left). |
| A late or missing report of holdings, a gateway that is not supplied, one hole, or a short slack makes a node fetch a block. | Each costs time and gives no verdict, since a fetched block is checked against the same root. See [chunks](bugs/bug-72e50e95-chunks.md#what-is-left). The time was not measured. |

## True, and in the known issues

| Suspicion | Why it stays |
|---|---|
| A locked or signed block of which no copy is left stops the chain. | Giving it up unasked [forked the chain](bugs/bug-72e50e95-giving-up-a-lock.md). |
| An anchored forgery that nobody saw stops new nodes. | It takes 70% of the keys, and the base chain cannot say which anchor is false. |
| A miner can spoil the receipts of one anchor. | The cure needs a new format in three verifiers. It is a refusal, and no wrong answer. |
| Bitcoin Core refuses an anchor that carries the fees of 24 others. | [It only delays the next anchor](bugs/bug-72e50e95-longer-anchor.md), and no lower fee can replace them. |
| Links of 5 Mbit/s, and changes whose proposal takes seconds. | No new fix was tried. The change from 1 signer to 304 that once took over a minute is probably the second. |

Retired keys and dates that are ahead have [their own page](bugs/bug-72e50e95-chain-5.md).

## True, and in the operators' guides

These follow from the rules, and were not run.

| Suspicion | Why it stays |
|---|---|
| An approval never expires. | It names an epoch, so any other change voids it. A last height would need a new rule version. |
| A change of the interval does not rescale expiries. | A payer signs a height, and wallets take that height as proof that the transfer can no longer be paid. |
| Up to seven bids that miss their Bitcoin block still burn. | A miner may include a transaction at any time once it has been sent. |

## Not settled

- Stalls that were seen once on busy machines, the outside check's missed `resume` and `rejoin`, and audits that gave up at full size. None was played again.
- A signer on a narrow link among many, and the rate of 250,000 a second. Both need more machines.
- A gateway that loses its quorum just as `submit` offers a change ahead of its notice refuses it. `submit` may then time out, and must be run again.
