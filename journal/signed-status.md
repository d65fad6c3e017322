# Status as part of the signed chain

## The problem

Each gateway read statuses from its own base node, and a growing set of rules tried to hide the differences. Seven open bugs came of that, or of comparing dates at a change of signers:
[signers-1](bugs/bug-72e50e95-signers-1.md), [statuses-1](bugs/bug-72e50e95-statuses-1.md), [members-3](bugs/bug-72e50e95-members-3.md), [nodes-3](bugs/bug-72e50e95-nodes-3.md), [chain-5](bugs/bug-72e50e95-chain-5.md), [signers-2](bugs/bug-72e50e95-signers-2.md) and [members-2](bugs/bug-72e50e95-members-2.md).
Several of their pages argued that no rule could close them. Those arguments assumed that a status must be able to rise while no block is signed. Balances never had the trouble, because they come from blocks.

[The protocol page](../docs/protocol/finality.md#marks) describes the result. It holds from rule version 4.

## The options

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where does the mark go? | 57 bytes at the end of the head, under `extras` | Two heights in the header, for 16 bytes | The header stays at 404 bytes, so receipts, anchors and the short forms do not change. Only a client that needs the mark fetches a head. A certificate comes once for each base block. |
| What orders marks? | The base height | Work | Wallets compare heights anyway. A heavier fork that is shorter gets no mark until it is longer, which takes a reorg across a change of difficulty, and costs only time. |
| Who adds the votes up? | The producer. Signers do so too only if it has no effect. | The tellers | It keeps marks out of `tenure`, which gained one event and one field. A calm mark costs each signer a frame for each producer, and the producer one pairing. |
| Is a mark checked against the base chain before a vote on its block? | No | Yes | A block would wait for a base node. |
| What does a gateway with no such base block say? | `behind`, for `anchored` too | `anchored` on the signers' word | A reply names the anchor and its depth, which only the base chain has. |
| What bounds trust in retired keys? | The mark in their last block | A height in each list of signers | Every list already holds that head, so nothing has to be exported again. The bound is earlier, and a receipt that became final in between is fetched again. |
| The token's base work | Kept | Deleted | Versions 1 to 3 need it, and clients cannot tell the version before their first reply. Under version 4 it is the work of the mark's base block. |

A network that switches keeps the old rule until its first mark, and a gateway then keeps its last own view until the marks pass it. Otherwise every status would fall to `confirmed` at the switch.

## Wrong guesses

- **"Every status below `final` needs a quorum."** A new payment would then wait for a second round trip, and a repeated one be refused in every stall. A payment that was confirmed during its own request needs none. A repeated one takes the word of over 30% in a stall, since to send again must always work. That was the one place where liars, with a partition, could have a lower status shown. [The guess was right after all](bugs/bug-payment-status-in-a-stall.md).
- **"A gateway needs the mark's own base block."** The drill `split-base` then missed its longest gap, with 3,480 ms against 3,000. A quorum saw one fork and the gateways the other, so they refused statuses for the whole tie. On Bitcoin that is ten minutes. Now a rival block of the same height that gives the same two heights will do.
- **"A mark can take the node's final height."** Nodes differ in which dropped forks they saw, so after a deep reorg they would never agree. A mark goes by its own fork and the chain's last mark.

## What was measured

These ran on four cores that were shared with other tests, so the times are upper bounds.

| | Version 3 | Version 4 |
|---|---|---|
| Drill `statuses` on real processes, 7 signers, 3 gateways, 5 minutes: statuses that fell | 2,491 | 0 |
| `signers-1.sh`, `signers-2.sh`, `chain-5.sh`, `nodes-3.sh` | Open bugs | Each held, in one run |
| A producer's work for one mark, with 4 and with 200 signers (`BenchmarkCertify`) | | 2.7 ms, 9.2 ms |

The drill has since been shortened: it fails three gateways' base nodes at once. That form ran for 623 s on real processes with four gateways, and none of 25,876 statuses fell.

## What was deleted

Nothing yet, since versions 1 to 3 are frozen. What only they need was moved apart, 267 lines in all: `internal/standing/blind.go`, `internal/gateway/readings.go` and `internal/offers/clockholds.go`.
With those go `Need.Marked`, `Tip.HasSignedStatus`, `MarkFollower.unmarked`, the token's base work, the comparison of dates in the three clients, and the four scripts, which now found their networks on version 3.

## Tests that changed

| Tests | Change | Why it is as strict |
|---|---|---|
| Those in `gateway` that name `ownReadings`; those of blindness and four of claims in `standing`; those in `node` about reported heights, a stuck base node and the holds on clocks | Pinned to version 3 | They test the old rule, unchanged. `statuses_test.go`, `marked_test.go` and `marks_test.go` test the new one. |
| `TestAGatewayThatNobodyVouchesForServes…`, and the drills' `requireOnlyThePast` | Under version 4, a status below `final` must now be refused with no token, and given with one | Version 3 keeps the old check. This is the design's cost, and D81 says so. |
| The gateway's fixtures | Count the blocks that bring marks | Only heights moved. |
| `TestATransferThatIsSentAgainIsStillFinal` | Expects `pending` where it allowed `confirmed` | That was [clients-9](bugs/bug-72e50e95-clients-9.md). |
| `TestEachRuleOfAHeadIsChecked`, `TestAnApprovalAndAMandateCountInOneEpochOnly` | One case each is sharper | Under the newest rules, other checks hid two planted bugs. |
| Eight in `gateway` that name `underBothRules` | Run under versions 3 and 4 | Under the newest rules alone they no longer reached the old rule, and a planted bug survived. |
