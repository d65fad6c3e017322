# Checking the promises after the redesigns

Since 82e19f7, the rule for reads, the cold start, the keepers, the spreading of blocks and the snapshots have all been built anew. A model that wrote none of that code added their promises
to [the list](../docs/reference/promises.md), as D80 to D96, and ran [the outside check](checking-the-promises.md#the-outside-check). This page has every run.

**No run lost a confirmation or gave a wrong answer.** Some missed a limit on time.

## The method

Six seeds were drawn at random before any run: 82067, 93186, 18139, 50132, 48244 and 91517. Six more were drawn later, one of them among the seeds that use the project's own base role.
The check's two wallets share a key, so `QUILLWAY_SHARED_KEY=1` was set. The lettered runs play named episodes:

| | Arguments |
|---|---|
| A | `1 --for 0 --episodes old_disks --only one_chain,saved,replay,alive,caught_up` |
| B | `12 --for 0 --weights 29,29,21,21 --episodes new_disks --only rejoin,kept` |
| C | `15 --for 0 --history-window 1MB --episodes calm,calm,calm,calm,all_gateways --only rejoin,kept` |
| D | `2 --for 0 --episodes half_cut,old_gateway,lonely_gateway,dead_lanes` |
| E | `91517 --for 0 --episodes twins,flood,calm,forgetful,all_signers,calm,all_signers` |

The check's `stale` allows 5 s, which is too loose for D80. So each record was judged again with two new checks. `present` demands that a balance, status or look-up with no token lack no block that anyone had been shown before
the request began. `recent` allows a read with a token 2.5 s. Both held in every record. As a control, 82e19f7 played `2 --for 0 --episodes half_cut,lonely_gateway,partition`: it passed all the old checks, and broke `present` in 187 of 2,423 answers.
`recent` has not been seen to fail.

## Runs on the last code

Each was played once, ten at a time on 16 cores. The load is the 32-core machine's load average at the run's start or end, whichever was higher.

| Commit | Run | Load | Faults | Transfers | Answers | Checks that failed |
|---|---|---|---|---|---|---|
| a1461719 | 18139 | 119 | 63 | 76,881 | 58,930 | none |
| a1461719 | 48244 | 128 | 102 | 68,358 | 51,424 | none |
| a1461719 | 50132 | 185 | 103 | 61,086 | 73,691 | none |
| a1461719 | 82067 | 171 | 53 | 81,589 | 68,520 | none |
| a1461719 | 91517 | 192 | 88 | 79,798 | 58,757 | none |
| a1461719 | 93186 | 171 | 139 | 72,719 | 61,552 | none |
| a1461719 | A | 340 | 11 | 2,705 | 23,133 | `resume`, `rejoin` |
| a1461719 | B | 340 | 10 | 28,487 | 29,388 | none |
| a1461719 | C | 300 | 3 | 40,101 | 37,680 | none |
| a1461719 | D | 332 |  |  |  | no verdict |
| a1461719 | D, with the check mended | 314 | 10 | 29,365 | 31,100 | none |

A and the unmended D failed [as they had before](#why-those-failed). 91517 passed with no fix aimed at its earlier miss. 27143 and 52043 were not played again.

## Runs on a busy machine

Two to four networks shared four cores, beside other tests.

| Commit | Run | Load | Faults | Transfers | Answers | Checks that failed |
|---|---|---|---|---|---|---|
| 5d3563d1 | 82067 | 196 | 54 | 75,764 | 70,586 | none |
| 5d3563d1 | D | 196 |  |  |  | no verdict |
| 5d3563d1 | D, listing the connections | 145 | 10 | 34,121 | 85,656 | none |
| 875c109f | A | 201 | 11 | 3,930 | 27,848 | `resume`, `rejoin` |
| 875c109f | B | 201 | 10 | 29,184 | 32,453 | none |
| 875c109f | C | 181 | 3 | 44,501 | 44,345 | none |
| 875c109f | 93186 | 181 | 139 | 87,119 | 64,036 | none |
| 875c109f | 50132 | 109 | 103 | 56,850 | 76,217 | none |
| c1aaefb0 | D, with the check mended | 105 | 10 | 27,140 | 30,099 | none |
| 875c109f | 18139 | 85 | 53 | 71,360 | 57,693 | none |
| 875c109f | 48244 | 109 | 102 | 70,881 | 55,415 | none |
| 1d356fe1 | 32711 | 249 | 90 | 75,408 | 60,220 | none |
| 875c109f | 91517 | 259 | 88 | 64,774 | 62,921 | `resume` |
| 1d356fe1 | 27143 | 414 | 102 | 52,484 | 56,025 | `resume`, `paid_once` |
| 1d356fe1 | 52043 | 351 | 99 | 73,533 | 61,627 | `paid_once` |
| 1d356fe1 | 24659 | 351 | 93 | 82,810 | 60,637 | none |
| 875c109f | E | 351 | 36 | 68,188 | 47,936 | none |
| 229ee79e | 36142 | 287 | 79 | 82,056 | 77,606 | none |
| 229ee79e | 80113 | 191 | 94 | 90,524 | 76,636 | none |

The 33 tests that D80 to D96 name passed on c1aaefb0, once each.
On f547fbe4, `test/outside/promises` passed with `82067` and with `93186 wallets`: 81 faults, and all 330,000 transfers confirmed. The slowest recovery took 14.5 s.

### Why those failed

- **A, `resume` and `rejoin`.** 58% of the weight was found to be on old disks, so the chain waited for `accept-lost-votes`, and the episode plays no operator. No block was replaced. That is P5's known cost, and the run's `--only` leaves those two checks out.
- **D, no verdict.** The check crashed in `dead_lanes`, where it found no connection between a gateway and a producer. The producer had dialled, and `ss` prints the peer of an accepted connection as `::ffff:10.9.0.10`, which the check did not match.
  The run that listed the connections skipped seven of the nine pairs, and so says little. The mended check strips that prefix, and cuts all nine.
- **91517, `resume`: 15.5 s, against 10.2.** Six of seven signers had lost nearly all their blocks, and took 11 s to replay up to 238 of them. Blocks came within a second of the quorum.
  Another run and the upgrade test then shared the four cores. E played that episode twice beside one other network, and took 5.1 and 3.5 s. That points to starved cores, and does not prove it.
- **27143, `resume`: 10.5 s, against 10.3.** Five of seven signers restarted while a listed gateway was wiped, which made a cold start. The gateway took 5.5 s to start. Its reply came from an empty disk,
  and after such a reply nodes wait 5 s more, though every member has replied. So this miss is partly by design, and is a cost of D82 to D2.
- **27143 and 52043, `paid_once`.** Seven runs of `send --timeout 4s` took 16 to 22 s. No order was paid twice or reported falsely. They ended in two groups, each within 0.3 s, across two networks that shared only the machine.
  A file store syncs every folder above it, past its own mount and up to `/`, and the machine's root disk was overloaded. That is the likely cause, but no trace of the calls was taken. Nodes and folder buckets sync their parents in the same way.
  Both clients' stores now stop at their own disk's top folder. The delay was not reproduced, so the cause is still inferred. A sync of the store's own disk can outlast any timeout, since no process can leave one.

## What this does not show

The check has no liars but a key that runs twice, at most seven signers, and a few thousand transfers a second at most. It plays no unlisted gateway, gateway without history, restored wallet, `allow_stale`, proof as bytes, `stop-waiting` or upgrade.
For those, the list rests on their authors' tests. The tests and drills of the older rows were not run again for this page.

## The manual, tried as a new user would

With only the README and the manual, the same model built 634331ee, founded a network of four signers, two producers and two gateways, credited payments through a shop's unlisted gateway, and replaced a signer's disk.
All of that worked, with two stumbles: the founding guide's first payment was below its own example reserve, and so was the first bill of a new shop, whose page did not mention the reserve. Both pages are mended.
