# Trying to break the fixes

A tester who had written none of the fixes for lost data and wrong answers read each for its weakest point, and tried that on real processes.
One network was founded from the manual on loopback: four signers, two producers, two gateways with buckets, and one with `--history none`. The other was a devnet that 82e19f7 had founded, with one shared bucket.
The liar was a small proxy in front of an honest gateway. Each case ran once, on a busy machine, so this page has no timings.

## What broke

| Fault | Seen | Fix |
|---|---|---|
| **A false hole passed a store from a backup.** The backup held an expired transfer, whose nonce the rent had then used. The liar claimed a hole there, while the other gateway was down. | Rent of 250 paid twice, with exit status 0. TypeScript did not stop either. | A nonce in a hole is not accounted for. The wallet stops, and `Reconcile` is the way on. |
| **An old proof passed it too.** The liar gave a proof from the time of the backup, as current. A payout's first row took the used nonce, and its second row, the rent, a free one. | Rent paid twice. | Until a wallet has had a proof dated within 30 s, it signs only the first nonce that is not accounted for. |
| **A row that began with `#N/A` or `#REF!` was skipped as a note.** A spreadsheet writes that when it cannot look an address up. | `send --csv` said "1 paid" of three rows, and `genesis` left a balance out. Both exited with 0. | Such a row stops the run. |
| **Spreadsheets of other countries change refs in other ways:** `2027-10` to `Okt 27`, and `004471` to `4.471` or `4 471`. | A dry run counted the paid row as still to pay. | Any short word beside a date's numbers may be a month, and those separators may mark thousands. |
| **`4,120 kr` was read as 4.** | A dry run's total was 4. | A currency of one or two letters counts, as `€` and `USD` did. |

The first two fixes have a price. A store with no checkpoint must be reconciled if its last transfer lies in a true hole. A device whose clock is 30 s ahead pays one transfer at a time.
We considered trusting, in a hole, a stored transfer that cannot expire. But a liar can have one signed on an old proof, for a nonce that is already used.

**Tests.** `TestAHoleHidesNoTransferThatABackupLacks`, `TestAnOldProofGivesAPaidRefNoUnusedNonce`, their twins in `reconcile.test.ts`, `TestARowThatBeginsWithASpreadsheetsErrorIsNoNote`, and new cases in the payout's tests.

## What held

| Fix | Tried | Result |
|---|---|---|
| [Cold start](cold-start.md) | Folders were copied back on every signer, producer and keeper. Only the gateway with no history knew the last block, and it stayed off. | The signers waited for it. They then took its block, and those that had signed it found their votes old. |
| | A cold start without a signer and a gateway. | The doctor named both. Its command worked as printed, in the signer's folder. One signer of four was too few, and two were enough. |
| | Beside a dead gateway, 29% of the weight lied, meddled and fell mute. A producer equivocated, 40% restarted, and 71% paused. | Payments went on after each, and nobody raised `start_blocked`. |
| [Keepers](keepers.md) | A gateway that is no keeper was killed, and then a keeper. | Signers dropped blocks after the first, and none after the second. |
| [The simulator's key](signing-the-simulator.md) | The key was lost, and replaced as the manual says. | Nodes refused the new key until told of it, and payments became final again. A node with an empty disk needs `base.simulator_key` for good, which the manual now says. |
| [Vouching](vouching.md) | Reads with a token and without, while half the signers were paused; at a gateway cut off with 15% of the weight and 29% of liars; and at a gateway just woken. | Every read of the present was refused, or had the newest block. |
| [Indexes](auditing-indexes.md) | A paid transfer was looked up at gateways with an empty disk, a copied bucket, zeroed or deleted indexes, and no history. It was sent again in the last two. | `final`, `catching_up` or `unavailable`; never `not_found` or `nonce_used`. With every index deleted, it was still `unavailable` after 55 s, when the run ended. |
| [Proven stretches](proven-stretches.md) | The liar left out a payment, with a false hole and without. | TypeScript's `incoming` and `quillway statement` gave an error and no payment, or were whole with an honest gateway. |
| [Final](final-for-good.md) | A final payment was sent again with a dead base node, or none, and through the gateway with no history. | `final`; or `pending` through that gateway alone. With neither a cache nor a base node it says `confirmed`, as that page warns. |
| | A saved receipt was checked after a change of signers, by `verify` and TypeScript. | Proven with the base node, and `retired` without. |
| [The client's decision](client-decision.md) | The liar denied an account, or gave an old proof. TypeScript got partner keys for URLs that look like loopback. | No client showed 0. An honest gateway beat the old proof, and one 14 minutes old was refused alone. The keys were refused. |
| The explorer | In Chromium: a killed producer, a search at a paused gateway, fees, and a memo with no match. | All four were right. |

Not tried on real processes: a torn and misread frame, a far-behind gateway after a fork, memory resumed from a snapshot, forgeries by retired keys, lying keepers, and a false index with a valid signature.

## What is left

**Transfers that a store lost while they were pending.** No proof shows them, so a restored wallet that signs several payments can still pay one twice. `TestARestoredStorePaysNoRefTwiceThoughItsLostTransfersAreStillPending` is expected to fail.

**A dead gateway holds signers up under rule version 1, though its bucket is shared.** The devnet dropped blocks while all three gateways ran, and none once one was dead. We left that.
Only the living gateways could say what the dead one's bucket holds, and believing them is how two liars lost history.

**A saved receipt rests on dates.** By reading, a producer can date a switch 5 s ahead at most, and operators guard retired keys for far longer. But after the signers' clocks have all been ahead, dates stay ahead for as long.
Keys that retire then could forge a `final` receipt until real time reaches the switch's date. That was not run.
