# Are the known bugs fixed, each with a test?

A model that wrote none of the fixes traced each known bug of 792f9efc, apart from those that refs on the chain and whole backups replaced, to its fix and test. It ran the Go tests below once, and they passed. It did not take the fixes out to see them fail. Each trial on real processes is one run on a busy machine, on 0fa3a8a0 or just after. Scripts are named as in [their own account](old-bugs-on-version-4.md).

**No trial gave a loss or a wrong answer.** Two found faults, which are fixed: [a wallet that never caught up](bugs/book-read-from-its-start.md#with-a-payment-of-its-own-above-the-gap), and [a port that kept dead connections](bugs/dead-connections.md).

## Fix by fix

| Bug and fix | Test | On real processes |
|---|---|---|
| [A cell that names a currency](bugs/unnamed-cells.md) is refused. | `TestACellThatMayQualifyTheAmount…` | outside-1 holds. |
| [A replica drops no field of an order.](bugs/replicas-dropped-kind.md) | `TestTypeScriptDropsNoFieldOfAnOrder` | dropped-kind holds: the account is frozen. |
| [The explorer folds long amounts](bugs/dropped-fields.md), and other readers drop no field. | `TestCurrenciesAFreezeAndASeizureAreShown` | Only that test, in Chromium. TypeScript refused two unknown options. |
| [A founding file that is cut short](bugs/a-cut-took-the-only-frozen-cell.md) is refused. | `TestNoCutOfAHandWrittenFile…` | 206 cuts of eight forms of file, with a total and without. 205 were refused or changed no account. The other took a whole last row, of a frozen account with no money. What it leaves is a sound file with the right total. |
| [Receiving follows a plan.](receiving-plans.md) | `TestAfterAnyRestoreEachDeposit…`, `TestAMissingCursorIsMadeAnew…`, `TestNothingIsCreditedWithoutAPlan` | In Go and TypeScript, a dump from before a skip was loaded under a running replica. Each deposit was credited once, and the skipped one never. An older plan and a missing cursor were refused. |
| [A proof of the present](proof-of-the-present.md) dates a change of holder. | `TestAnAddressChangesHandsAtTheNextBlock…` | `notify add` ran with its clock an hour slow, and then an hour fast. All four deposits had the right ref. |
| [A partly copied bucket](bugs/bug-72e50e95-guides-7.md) is checked beyond its gap. | `TestTheCheckerAlsoLooks…` | Not tried |
| [The last balances count a block in `votes`.](bugs/bug-72e50e95-guides-8.md) | `TestTheParentOfASignedBlockIsCounted…` | Not tried |
| [No member is added under versions 1 and 2.](bugs/members-with-no-notice.md) | `TestNoMemberIsAddedUnder…` | Not tried |
| [TypeScript rounds no `valid_until`.](bugs/bug-72e50e95-admins-11.md) | "no number of 64 bits is rounded", which was not run | Not tried |
| [A signer that no gateway reaches](bugs/bug-72e50e95-upkeep-1.md) is not ready for a change. | `TestASignerThatNoListedGatewayReaches…` | Not tried |
| [A plain build runs without ADX.](bugs/bug-72e50e95-money-3.md) | `TestAPlainGoBuildRunsOnAnOldProcessor` | money-3 holds with a plain build. |
| [A cursor that names no network](bugs/bug-72e50e95-foreign-cursor.md) is refused. | `TestOnlyTheBeginningNeedsNoChainID` | TypeScript refused one. |
| [A payout that may be cut short](bugs/bug-72e50e95-payers-6.md) is refused. | `TestAFileThatMayBeCutShortIsNotPaid…` | Refused |
| [`--same-holder` with no record](bugs/bug-72e50e95-tills-8.md) is refused. | `TestAMendIsRefusedForAnAccount…` | Refused |
| [A payout that is run again](bugs/a-payout-that-is-run-again-pays-one-row-a-block.md) sends its rows together. | `TestAPayoutThatIsRunAgainPaysAll…` | outside-5 and later-1 hold. |
| [Busy signers go on serving blocks.](bugs/busy-signers-stop-serving-blocks.md) | `TestSignersThatAreShortOfTime…` | Not tried |
| [Replicas and their server](bugs/replicas-and-their-server.md), [a backup](bugs/replicas-upgrade-behind-a-backup.md), [a refused order](bugs/replicas-one-refusal.md), and [a new user's stops](bugs/a-new-users-stops.md) | On those pages, and not run | outside-2, outside-3 and the new user's scripts hold. |
| [HTTP/2 and Bitcoin's fees](bugs/http2-and-bitcoin.md) follow their standards. | On that page, and not run | `nghttp` was answered with 130 cookies and `te: Trailers`, and got two GOAWAYs at a stop. Bitcoin Core was not run. |
| [Requests fit a limit on size](bugs/limits-on-size.md), and so do [webhooks](bugs/refused-webhooks.md). | `TestAStreamTakesItsAccountsInABody`, `TestRefusedEntriesHoldUpNoOther…` | outside-4 holds. Through a proxy that takes 8 kB, 2,000 rows were paid in 7 s. |

## Dead connections

In a network namespace of its own, every open connection began to lose all its packets at once, while new ones worked. The figures are the seconds until the owner had closed its last such socket, at worst, in a run with TLS and one without. S3 had a run of its own, against a mock.

| Owner | Other end | Seconds |
|---|---|---|
| A node | Peers | 4 |
| A node | The base role | 15 |
| A gateway | S3 | 11 |
| The base role, a gateway, a signer's admin port | Clients, streams too | 35 |
| Go's client | Gateways | 20 |
| TypeScript's client | Gateways | 24 |
| Go's replicas | PostgreSQL | 34 |
| TypeScript's replicas | PostgreSQL | 20 |
| `notify` | Its endpoint | 32 |
| `notify --admin` | Clients | Over 150, and 30 with the fix |

The next orders were paid and credited within 25 s of the cut, and the next webhook came within 31 s. Python, the explorer and Bitcoin's RPC were not tried.

## What is not done

- **An overloaded gateway still gives each new connection its own credit.** The budget for each address was not built. It is [a known issue](../docs/known-issues.md#stops), with a test that is expected to fail.
- A signer that no gateway can reach still tells its own operator that it is ready. That too is a known issue.
- Some limits on size are not passed: a stream of many accounts where both URL and body are limited, a bucket behind a limit under 6 MB, and a switch that is larger than the limit.
- A credit that hangs, or fails only at its commit, holds later deposits up. A webhook whose request hangs holds up its account's later ones.
- `xmin` and the timeline still judge orders from below rule version 4. Receiving reads neither.
- No test covers keepalive towards PostgreSQL, `notify --admin`'s listener, or the hint to write `issuer@1`. That hint comes only once there is a genesis, so a founder has it from the guide alone.
- "Lost data" and "Wrong answers" are empty for a network that was founded on version 4. Ten such entries remain for networks that have yet to switch.
