# A second try leaves its region

**The problem.** At full size a frozen region cost the chain nothing, but [its wallets waited 12 s](where-the-time-goes.md#what-is-in-the-way). One frozen gateway gave a p99 of 2.08 s.

## The causes

1. **The second gateway was the first's neighbour.** It was asked for its status, did not answer, and the payment then waited out 8 s.
2. **A read went down the list,** at 4 s for each frozen gateway. Only a balance was hedged, and not a new client's, so no command's.
3. **No payment went to a gateway whose oldest transfer had waited 712 ms.** A network that has lost a region may be that slow for good. This one was found by reading, and shown on paper. It may explain the 2.08 s, which a small devnet did not show.
4. **A busy client ran out of hedges** after eight, and one stale answer ended the search.
5. **The load was not like the clients.** Its wallets learnt together that a gateway was dead, saw every backlog for free, and hedged no read.

## What was chosen

| Option | Verdict |
|---|---|
| Gateways name their regions | A new field that nothing proves, and that a frozen gateway cannot send to a new client. |
| Post to two gateways at once | It doubles the load in calm. |
| Ask one's own gateway early whether it is alive | To gain time it must be asked before the median payment ends, so nearly every payment would ask. |
| **Take equally far gateways for neighbours** | Chosen. The survey has timed them already. A wrong guess costs 250 ms, and then another is asked, up to three. |
| Always leave the region | Tried. One frozen gateway's p99 rose from 1.18 to 1.42 s. So a neighbour is asked too, and wins if it shows that it is well. |

The second gateway is asked a round trip early, so the post leaves when the payment becomes late, and no later. A lost region's wallets spread over the gateways of the next.

**No storm.** A gateway whose own payments are late gets a hedge only if the first fails a question too, and the payment has waited longer than that backlog. The pauses between questions at least double, where they were 500 ms. On paper, a payment that takes 3.5 s on a slow network is posted once, and adds at most five questions.

`client/choice` has these rules, and the load runs that package. That deleted the load's copy of them, its view of backlogs, and the clients' ring of gateways by distance. Bare wallets still differ in two ways: they keep no history of waits, and each of a sender's open payments is hedged by itself. Both make waits longer.

## Measured

Four signers and ten gateways in five regions, with 100 ms blocks, on three cores that they nearly filled. The east's two gateways, or one, were frozen for 11 s of 12. The changes were not timed apart.

| In s, each run | Before: p99 | After: p99 | After: longest | Reads' p99, before and after |
|---|---|---|---|---|
| The east, `--homes 2` | 10.2 | 1.29, 1.34 | 1.41, 1.39 | 5.2; 0.85, 1.06 |
| The east, `--near` | 10.4, 10.5, with five signers and twice the rate | 1.48, 1.69 | 1.55, 1.97 | 5.1; 0.89, 0.93 |
| One gateway, `--near` | 1.18 | 1.20, 1.56 | 1.33, 1.72 | 5.0; 0.88, 0.94 |
| The east, the Go client | 9.5, and 1.7 on a starved devnet | 1.37, **11.1** | 1.40, **11.3** | 5.4; 1.23, 1.25 |

The bare load made 100 payments and 100 reads a second, and the Go client ten of each. In three of the second runs the medians were 110 to 210 ms higher too. These runs were not audited.

The commands and the TypeScript client went through proxies that added the distances, one try each, with the east frozen. That was before the neighbour was asked.

| In s | Before | After |
|---|---|---|
| TypeScript: a read; a new client's read | 8.1; 9.5 | 0.8; 1.2 |
| TypeScript: a prepared payment | 1.7 | 1.8 |
| `balance`; `status` | 9.5; 8.4 | 1.1; 2.0 |
| `send` | 2.0 | 2.1 |

## What is left

- **A read whose second gateway refuses it, or is stale, still waits 4 s for its first.** The 11.1 s above were a new wallet's `Prepare`: see [the likely cause](bugs/lost-gateways-in-a-row.md).
- **`send` with no `--ref` waits for its survey:** a trip to the farthest gateway, or a second if one hangs. Its ref is minted from a checkpoint, and a false one could pay twice. The book's checkpoint would be safe, but is usually too old to spare the reading of history.
- **Only every gateway's word shows that an account is unknown.** So that question takes 4 s while any is frozen.
- **A hedge that is refused is not tried elsewhere.** The payment then waits for its first gateway.
