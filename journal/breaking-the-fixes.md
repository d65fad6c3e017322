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

## A second tester

Another tester, who had also written none of the fixes, read the tests that had changed since 82e19f7, and tried what was left on devnets. Again each case ran once.

The worst bug was found through one line of the lab: its wallets had begun to call `ShareKey`, which turns off the check of the store. Without that line, `minute-at-peak` had three payments rejected and 60 refused.

| Fault | Seen | Fix |
|---|---|---|
| **A batch that began in an outage sent its first transfer without storing it.** The Go wallet signed that one on an old proof, was refused the second, and on its next try took the first for stored. | With honest gateways, `send --csv` paid the rent, and gave the next row the same nonce. Run again, it paid the rent twice. | A try that fails keeps nothing. By reading, TypeScript never did. |
| **Payments that had waited for an outage failed as it ended,** since signers vouch again a moment before the first new block. | The scene's 60 refusals. | Go and TypeScript wait 10 s for a recent proof. So a device whose clock is ahead has its batch refused that much later. |
| **A token bought an old status** from [a gateway that had lost its base node](vouching.md#what-the-mark-also-did). | In a test; not tried on real processes. | It is refused. |
| **`#N/A,#N/A` and `#N/A,rent,5` were still skipped as notes.** | A dry run counted one row of two. | They stop the run. |
| **`2027年10月`, `out/27` and `04.03.2027 г.` passed for new refs, and `4,120 euros` was read as 4.** | Dry runs. | Those are dates, and any one word may be a currency. |

A ref `TRUE` that a spreadsheet has saved as `WAHR`, or `004471` as `4 471 €`, also passed for a new one, and now stops the run. No list of a spreadsheet's changes can be complete.

**Tests.** `TestABatchThatWaitedForAnOutageToEndIsStoredWholeAndPaidOnce`, `TestANewWalletsBatchWaitsForTheFirstBlockAfterAnOutage` and its twin, and new cases for the files. The drill `shipped-clients` has default wallets again.

| Fix | Tried | Result |
|---|---|---|
| [Resumed memory](cold-start.md#resumed-memory) | A special build read the clock's step and the generation counter from files. Beside a dead signer and a dead gateway, the clock went on a minute, and back an hour. The counter changed while two signers were paused. | Each time all three signers asked again, and blocks went on after about 5 s. A step of one second, and a pause alone, set nothing off. |
| Linked frames | Under load, the newest logs of a signer and a gateway were cut short, had bits flipped, had a sector zeroed, or got a stray header. Each node was then killed again once it had appended. | Both came back, and the audit of 2,475 blocks and of every answer passed. |
| A far-behind gateway | Every signer went back to a copy, and operators went on without three gateways, which returned over 1,100 blocks later. Producers could post no anchor until the new chain was the longer. | The two that skip heads stopped with "the chain has forked", one of them with its bodies deleted. The third halted with `rival_chain`. With anchors left alone, all three halted. |
| [Retired keys](client-decision.md#retired-keys) | After half of the signers were replaced, the old keys served a longer chain to new clients: `balance`, `receipt` and TypeScript. | Beside an honest gateway, listed first or last, it was refused as forged, even with no quorum. Alone it was believed, as the known issue says. |
| [A long backlog](proven-stretches.md) | A proxy left one of 70,000 payments out: early, late, or only when the end was read again. | Go gave none, or in the last case the 65,536 before it, and then an error. With an honest gateway too it gave each once. TypeScript, tried with the late one, gave none. |
| [Restored stores](restored-stores.md) | A restored store ran a payout twice, through a liar that claimed a hole, denied the account, or gave an old proof once, twice or always. | It always stopped, and the rent stayed paid once. |

Not tried on real processes: a real snapshot of memory or step of the clock, a read that gives wrong bytes only once, lying keepers, and a false index with a valid signature.

## A third tester

This one had written none of the code either, and tried what [the others](stealing-money.md) had not, on devnets of four signers. Each case ran once, unless it says otherwise.

| Fault | Seen | Fix |
|---|---|---|
| **A rejected order was paid after a failover to a synchronous standby.** A commit that waits for the standby can be read once the wait is cancelled, or the primary restarts. The standby was stopped, then the primary, and the standby took over. | In two runs of four, one in each language, a caller was told `rejected` of an order that was then open again. TypeScript's account then got funds, and paid it. | Reading a rejection locks its row. That is a write, so it waits for the standby. In eight more runs none was open again. |
| **`notify` lost a deposit that came between the first `add` and the first start,** since a new folder began at the tip. | One account of 81 got no webhook. | A change's name has its date, and a new folder begins a minute before the first. |
| **`notify add` took a list that was cut inside its last row.** | The ref `cust-702` became `cust-70`, with exit status 0. | A list with refs or urls must end its last line. |

Reading 4,096 pending orders took a median of 16.8 ms before the first fix and 17.8 ms after, in nine alternate runs on busy cores. A confirmed order needs no lock, since the standby had its transfer before that was sent.
`add` could have asked a gateway for the tip, but would then fail without a network. The minute allows for clocks, so a new folder may tell of deposits from just before the `add`.
Some spreadsheets save no last line end. Such a file gets a message that says so, since nothing tells it from one that was cut.

**Tests.** `TestARejectionIsNotToldUntilTheStandbyHasIt`, `TestAnAccountThatIsPaidBeforeTheFirstStartIsNotMissed` and `TestAListThatIsCutInsideItsLastRowIsRefused`.

| Fix | Tried | Result |
|---|---|---|
| [Retired keys](client-decision.md#retired-keys) | Half of the signers were replaced, and a copy of the old network made a longer chain. A gateway with an old disk, and one with none, reached only the copy and the true base chain. | Neither took a forged block. Both raised `heads_missing`, and refused reads. |
| | A proxy replayed the copy's answers to new clients, in Go and TypeScript, in two runs. | Beside an honest gateway, neither believed it. Listed first, it cost Go about 8 s and once cost TypeScript over 4 s, since its token is kept. Alone it was believed, as the known issue says, but not by a command with a list of signers. |
| [Restored stores](restored-stores.md) | Seven stores from before the rent paid singly, in batches and in overlapping calls. There was no quorum, and the only gateway had been cut off before the rent. Then the outage ended. | Each stopped, in the commands and in TypeScript, and each rent stayed paid once. A whole store paid its batch once. |
| [Borrowed history](borrowing-history.md) | In a special build, one keeper of two denied everything, left a transfer out, named wrong places, claimed a hole or no archive, looked at nothing, or changed a byte. | Statuses, receipts and blocks were always right. Histories and statements were whole, or refused. |
| [Proven stretches](proven-stretches.md) | A proxy hid a seizure from its victim and its receiver. It also hid a credit of the same size, so that the balance added up. | Statements and `Incoming`, in both languages, gave an error and no payment. Beside an honest gateway they were whole. |
| [Replicas](services.md#replicas) | Three in each language were given 800 orders twice, through kills of replicas, the standby and the primary, and a failover. | Each order was confirmed, and credited once. |
| [Admission](stealing-money.md#admission-in-the-rules) | Admitting an account that was frozen, frozen before it was ever paid, or seized; an order signed before a freeze and sent after it; the issuer, or the account itself, as freezer. | Each account stayed frozen. A list with a repeat and an unpaid address was admitted. |

The first proxy for seizures edited the JSON history, which no client's statement reads, so it seemed to be beaten without ever having lied.

## What is left

**Transfers that a store lost while they were pending.** No proof shows them, so a restored wallet that signs several payments can still pay one twice. `TestARestoredStorePaysNoRefTwiceThoughItsLostTransfersAreStillPending` is expected to fail. [So can one that signs a single payment](testing-the-redesigns.md#a-new-wallet-in-an-outage).

**A dead gateway holds signers up under rule version 1, though its bucket is shared.** The devnet dropped blocks while all three gateways ran, and none once one was dead. We left that.
Only the living gateways could say what the dead one's bucket holds, and believing them is how two liars lost history.

**A saved receipt rests on dates.** By reading, a producer can date a switch 5 s ahead at most, and operators guard retired keys for far longer. But after the signers' clocks have all been ahead, dates stay ahead for as long.
Keys that retire then could forge a `final` receipt until real time reaches the switch's date. That was not run.
