# The work that CI refused

After commit 59b8f94 came unreleased work on currencies, shared keys and speed. CI refused it, because [a planted bug survived by chance](bugs/bug-tests-stuck-transfer.md).
Its own commits could not be recovered, so commit 75133d4 keeps all of it as one. The next commit, b50ce53, puts the tree back to 59b8f94, and only fixes follow.

That work had also found bugs of 59b8f94. This page lists them, from its changelog and its journal. A fix was brought over alone, with its test, if it mended a bug, and was left if it only added speed.
To read a page of that work, run `git show 75133d4:journal/NAME.md`.

## Brought over, or fixed in another way

| The bug | Its page | Compared with 75133d4 |
|---|---|---|
| Stuck transfers kept a client's other payments unsent. | [clients-stuck-transfers](bugs/bug-clients-stuck-transfers.md) | Brought over. |
| A gateway that confirmed one transfer at a time held a payout for hours. | [clients-dripping-gateway](bugs/bug-clients-dripping-gateway.md) | Brought over. |
| In an outage a busy sender kept moving, and sent its whole backlog again each time. A wallet that was kept waiting sent it once more, and old payments waited for new ones. | [clients-retries-in-an-outage](bugs/bug-clients-retries-in-an-outage.md) | The clients' part was brought over. With the gateway's part too, refusals had fallen from 65,000 to 1,814. That run has not been repeated without it. |
| A payment under way did not stop at a switch to unknown rules. | [clients-unknown-rules](bugs/bug-clients-unknown-rules.md) | Brought over, and added to TypeScript. |
| Retired keys could falsify the list of switches, and outdo the true list with a longer one. | [clients-15](bugs/bug-clients-15.md) | That work left retired sets' changes of settings out of the list. They are now proven instead. |
| `--valid-for` rested on a gateway's word. | [clients-14](bugs/bug-clients-14.md) | It counts from a proven height. That work also went by the clock. |
| 29% of the weight could stop the chain in a flood, by reporting progress and not signing. One signer could then hold a cautious producer below its promise. | [blocks-reports-without-votes](bugs/bug-blocks-reports-without-votes.md) | A simpler form, in which only spare transfers wait for the slowest signer. |
| 250 greedy addresses kept an unlisted gateway from catching up. | [finality-greedy-strangers](bugs/bug-finality-greedy-strangers.md) | Brought over. |
| A peer that stalled was asked first as often as one that had only lacked an answer. | [finality-stalling-peer-asked-first](bugs/bug-finality-stalling-peer-asked-first.md) | Brought over. |
| A power loss during pruning could leave a hole that looked like damage. | [storage-power-loss-in-pruning](bugs/bug-storage-power-loss-in-pruning.md) | The same rule, with a test of its own. |
| A gateway could be ready before it had read its bucket. | [storage-ready-before-its-bucket](bugs/bug-storage-ready-before-its-bucket.md) | The same rule. |
| `status` exited with 0 in an outage. | [operators-13](bugs/bug-operators-13.md) | The same rule. |
| `submit` told operators to destroy keys that had not retired. | [operators-16](bugs/bug-operators-16.md) | The same rule. |
| The audit could not replay a network that was no devnet. | [operators-9](bugs/bug-operators-9.md) | The same flag, `--balances`. |

## Left out

| What that work found | Its change | Why it was left |
|---|---|---|
| A flood of wallets of the shipped Go client collapsed a gateway. On a fifth of a core, one that told 1,000 payments a second told 76 and 88 when it was offered 10,000. | A congestion window in the clients. At the gateway, requests that wait for a slot use credit, credit falls at once, and a submission may wait 2 s before it is refused. | It only adds speed: no answer was wrong. The collapse is [partly open](bugs/bug-gateway-reads-starve-payments.md), though its rule for credit has since come back. |
| One client behind a proxy could use up the credit of the proxy's connections. | Such a client's requests use none of it. | It belongs to that tuning of credit. It came back with that fix. |
| After an outage, blocks left a gateway's memory before their waiters were answered, and reads gave way to replies at once. | The last five blocks stay, and replies may queue for 2 s. | It only adds speed. Those wallets fetch their proofs from the disk. |
| The builder of blocks stopped at 174,000 transfers a second. | Small tables in place of its maps. | It only adds speed. |
| A bulk sender that retried its backlog in no order was held to a trickle in overload: 175 transfers, where its fair part was 2,400. | An earlier nonce takes the place of its sender's last one. | That evicts transfers which a gateway has accepted, against the promise that those are paid. It was [fixed in another way](bugs/bug-pool-backlog-in-no-order.md). |
| A lying peer could stop a node that was mending its heads. | The heads in an answer must be those that were asked for. | The bug was in code that the same work had written. That was found by reading, and its two tests were not run here. |
| A gateway from `devnet layout` has no `admin` address, and `genesis` gives no warning of a reserve that bounds nothing. | Both were added. | They are features. |

Its other fixes were of its own features: orders, freezes, currencies, and replicas of a service.

## Found, and not mended

That work mended neither of these. Both were measured on its code, whose gateway was tuned further than this one's.

- **All of `abuse`'s attacks together, at full size.** Honest wallets that shared one carrier's address had a p99 of 6.0 to 9.9 s, against a target of 3 s, in six runs on 5 to 30 cores of a busy machine.
  With a trusted proxy's weight for that address it was 2.4 s. Blocks stayed on time.
- **A crowd of wallets that each have a connection of their own.** Credit cannot hold those back. On a fifth of a core, 500 a second were too many, and honest wallets' p99 was 3.2 to 15.6 s.
