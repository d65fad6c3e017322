# A proof of the present

## The problem

Wallets and `notify` used clocks to tell whether a block was recent. A wrong clock then gave a deposit the wrong ref ([keeping-2](bugs/bug-72e50e95-keeping-2.md), [tables-5](bugs/bug-72e50e95-tables-5.md)), and old dates stopped every wallet ([chain-4](bugs/bug-72e50e95-chain-4.md), [statuses-3](bugs/bug-72e50e95-statuses-3.md)).
The journal had argued that a gateway can hold blocks back unseen. It can, but it cannot forge a quorum's answers to a new nonce.

## The options

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What do signers sign? | The answer that they already sign for a gateway that is cut off | A new vote, which would add up to 48 bytes | No frame is new, so it works under every rule version and, by reading, beside signers that have not upgraded. Their heights also differ, so their votes would not add up. |
| How often are they asked? | Once in 200 ms for each gateway, about a Merkle root over all nonces | Once for each request | A stranger could otherwise make every signer sign without end. |
| When does a wallet ask? | Only if a proof would be refused for its date | Always | That would add a round trip to a quorum to every payment. So a clock that is behind still lets a liar show a balance that much older, unless the app calls `Present`. |
| How does `notify` date a change? | One millisecond after the proven block's date | By a new field for the height | Dates rise with heights, so this names the next height, and stored folders need no migration. |

The proof has 857 bytes with 4 signers and 16,225 with 200 of equal weight. A new verifier checked them in 2.7 ms and 50 ms, at best of three runs of `BenchmarkPresent` on cores that were overloaded.

## What was deleted

In `notify`: the comparison of the machine's clock with a block's date, and the wait for a second gateway to show a newer block. In the clients nothing was deleted, since a right clock still saves the request.

## Tests that changed

| Was | Is | Why it is as strict |
|---|---|---|
| `TestAnAddressChangesHandsOnlyIfTheNewestProvenBlockAgreesWithTheClock`, and `TestALiarThatMatchesASlowClockHasNoAddressChangeHands`, which was expected to fail | `TestAnAddressChangesHandsAtTheNextBlockWhateverTheClockSays`, `TestAnAddressChangesHandsOnlyIfTheSignersProveTheNewestBlock` | A wrong clock was refused. Now the change must succeed, with each deposit under the right ref. |
| `TestAWrongClockBeforeTheFirstRunGivesNoDepositTheWrongRef` | `TestBeforeTheFirstRunAHolderChangesOnlyIfANetworkIsNamed`, `TestAFirstRunMissesNoDepositThoughTheClockIsFast` | The same, before the first run. |
| The tests of old proofs in Go, TypeScript and Python | Their chain is stalled, or their gateway gives no proof of the present, or replays an old account | An old date alone is no longer a fault. Each still requires the refusal. |
