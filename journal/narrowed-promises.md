# Promises that were narrowed, and what users gained

**The problem.** Between 792f9efc and e266838b, 20 of the 242 rows of [the list](../test/promises.md) got new words, and seven newer rows were changed before their release. The reasons lay in a dozen pages, and two changes had none. The test that freezes words covered only the 242. The guides also made 169 promises that the list lacked, so nothing kept those from being edited away.

**What we did.** We held each old wording to today's rules and their tests, to restore any that they keep. They keep none: each was given up by a design that is still in force, and most by rule version 4, which is frozen. The tables say what was gained in each case. The 169 are now the rows N1 to N169, and `test/promises.sum` freezes all 520.

The checks of the N rows were chosen by the tests' subjects, and not every test was read. A row says so where no test was found for a part of it.

## Rows that promise less

| Row | It said | What is lost, and what users gained for it |
|---|---|---|
| D68 | A signer that lost its votes sits out until one block is signed without it, and then votes again by itself. | With quick blocks a wiped signer sits out up to 31 blocks, which is under twice the slack. [Voting on a window](a-window-of-heights.md) halves the wait of every payment, and a forgotten pledge anywhere in it could free others from their locks. At the default pace it is still one block. |
| E7 | A signer's vote and its block are on its disk before the vote is sent, and a vote journal that is missing, damaged or visibly a copy counts as lost. | A pledge no longer waits for its block. The lock still does, so a confirmed block is on as many disks as before. [Pledges travel beside the block](a-window-of-heights.md), which takes a round of votes off every payment. |
| D84 | From rule version 2, signers drop a block only when every keeper has it, in at least two buckets. A dead gateway that is no keeper fills no disk. | With `copies`, history survives one lying keeper of three, where it survived two. In return [one dead keeper no longer fills the signers' disks](a-quorum-of-keepers.md) and stops all payments. A network that sets `copies` to its number of keepers has the old promise. |
| E22 | A gateway with `--history none` never denies a transfer on others' word, and says `unavailable` for an old history, statement or bundle unless every keeper answers. | As for D84. Old histories go on while a spare is down. |
| D85 | A gateway with no history serves old receipts and histories, while one keeper is honest. | The old words were never true: every keeper had to answer, so one honest keeper was not enough. The new ones say what the gateway does, which is more than it did. |
| D101 | `notify` tells of every payment, at least once and in its account's order. | An entry that the endpoint refuses comes late, out of its order. Before, [its account was told of nothing more](bugs/refused-webhooks.md), so the first half of the promise failed. An endpoint that takes everything, or refuses everything, still gets all in order. |
| E55 | A payment with a `ValidUntil` is paid or provably rejected after that height, and a cancellation succeeds only if the payment is proven rejected. | The proof is now a close, which costs the least fee, and which a frozen account cannot send. The old proof spoke only of one machine's transfer. [A close holds on every machine, and through every restore](a-wallet-for-refs-on-the-chain.md). |
| E35 | `order sign` shows what it reads from the very bytes that it signs, uses no network except for an exchange, and refuses an exchange that lasts over 15 blocks or past `--until`. | With quick blocks the last signer may wait 30 s for the rate to move. At 250 ms, 15 blocks [ran out before a person could sign](bugs/a-new-users-stops.md). With 2 s blocks the two bounds are the same, and `--until` still sets a shorter one. |
| E84 | An S3 bucket needs only get, put, list, and delete under `indexes/`, may have Object Lock or be on a server that is not AWS's, and may be shared by listed gateways, when it counts as one copy. | The credentials can delete the newest blocks and the snapshots. For that, [a bucket is a whole backup](a-whole-backup.md), from which a network that has lost every `data` starts by itself. With the old credentials it stays whole, but grows and raises `archive_failing`, so the old words do not hold. |
| D74 | A wallet signs one transfer for a ref, ever, and never above its fee limit; an error from `Send` means that nothing was sent. | An error no longer shows that nothing was sent, only that nothing sent can be paid. A ref is now [paid once on every machine](a-wallet-for-refs-on-the-chain.md), and not only by one store. |
| D69 | A node whose disk is full stops, and loses nothing. | A signer no longer stops, and loses no more than before. It [can vote to unlist the dead keeper](which-promises-hold.md) that filled it. |

## Rows that follow a new feature

| Rows | What changed | Users gained |
|---|---|---|
| E25, E50, E54, E56, E59 | A nonce no longer numbers a transfer that has a ref, and an abandoned payment does not leave with the next. | [Any machine may pay](a-wallet-for-refs-on-the-chain.md), with any store or none, and no payment waits for another. |
| E81, E82 | One replica no longer signs alone, and `Skip` is gone. | [All replicas pay at once](replicas-pay-by-refs.md), and [no restore credits a skipped deposit](receiving-plans.md). |
| E27 | An address no longer shows who can spend. | [A lost key can be replaced](keys-and-openers.md). |
| D34 | A checker stops only at a version whose proofs it does not know. | [Wallets need no upgrade](no-maintenance-window.md) for other versions. |

## Rows that were narrowed before their release

| Row | It said | What is lost, and what users gained for it |
|---|---|---|
| E313 | With a window of heights, every base block still opens a turn, and its winner builds on its predecessor's last block once that is pledged. | A winner that is dead or declines does not lead. [Its turn goes to the ring](bugs/bug-e266838b-K32.md), but if the next there cannot lead either, that base block opens no turn. So the old words cannot return, and E2 is marked as broken. Payments no longer wait for a dead winner. |
| E392 | A signer or producer that is told to stop first sees its blocks signed, and the acting producer hands its turn on. With quick blocks, wallets then wait under a second. | A bound on every wait became one on the p99. Users gained nothing by that: the drill could not hold the old bound amid elections. |
| E420 | With quick blocks, a client whose transfers are late holds no more at a gateway than blocks take in twice the wait limit, whether or not they are full. Wallets, and clients that are being served, are not refused for it. | Queues may be longer after an outage. Before, [gateways refused payments while blocks ran empty](breaking-the-hand-offs.md). |
| E342 | A late payment goes to the next nearest gateway too, but not in a stall, and so does a late read of a balance. A busy client sends at most a tenth of its requests twice for that. | The bound on second requests holds only while the first gateway answers. Wallets [leave a lost region](breaking-the-hand-offs.md) at their second try. |
| E421 | With quick blocks, a batch whose gateway has gone silent goes to the next nearest too, and one whose gateway is only busy does not. No payment goes to a second gateway while that one's own are late. | A payment may go to a late gateway if its own is silent. A network that has lost a region may be late for good, and its wallets then had nowhere to go. |

E202 and E520 changed without promising less.

## Limits that grew

| Limit | Now | Users gained |
|---|---|---|
| A signer on a rolled-back disk counts as lying for one height | For one window, of up to 16 | As for D68 |
| A cold start needs every signer and listed gateway | And half of the buckets | [Disks that all go back replace no block that the buckets have](buckets-as-witnesses.md) |
| In a stall, a gateway serves the past (D81) | A status below `final` takes a token, or `allow_stale=true` | No status falls from one gateway to the next |

## Marks

Reading the known issues and the guides against the list showed rows that were marked as held, and are not: D86, E55, E64, E75, E77, E119 and E225. E77 has since been mended. D88 and E83 hold only below version 4, which no longer needs their stops. Of the N rows, N42 gave way to a fix of a double payment, and N125 to [a measurement](one-choice-of-pace.md). E500 gave way to [the bound of 8 s on a censor](bugs/bug-e266838b-K33.md), which 792f9efc had kept.

**A wrong guess.** We first meant each broken row to link to its known issue. A fix deletes that file, and would then have to edit the list too, where every change collides. So a row gives its reason in words.
