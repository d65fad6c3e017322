# Which promises are still broken under rule version 4

**The problem.** 64 of 339 rows were marked broken, and most marks were older than version 4. 45 of them gave no reason. Nothing tied a test that is expected to fail to its known issue, so either could go and leave the other.

**What we did.** We traced each mark to its known issue or to its row in [the guarantees](../docs/guarantees.md), and ran every test that is expected to fail, and every script. Each broken row but the P rows now gives its reason. Each known issue names its test, and `TestEveryTestThatIsExpectedToFailHasAKnownIssue` checks that.

## Marks that changed

| Rows | Now | Why |
|---|---|---|
| D37, E68 | held | [A file that broke off is refused](bugs/bug-72e50e95-payers-6.md#refusing-what-cannot-be-told-apart). That fix deleted the known issue, and left the marks. |
| D69 | held, with new words | See below. |
| D33, D35, D74, D102, E66, E80 | held from version 4 | [Version 4 ends their bugs](what-version-4-ends.md). |
| D82 | held from version 3 | Its loss still shows under version 2. It had a failing test, but its known issue had been deleted, and is back. |
| D83 | held from version 4 | One new scene makes a running network wait under version 3, and does not under version 4. |
| E29 | partly checked from version 4 | This release's genesis gives every issuer an account. |

The four scripts of bugs below version 4 (chain-5, signers-1, signers-2 and nodes-3) still show them under version 3, and hold under version 4, in one run each. Three of them had stopped setting their scenes, unnoticed, since CI does not play them.

Our first two scenes for D83 showed nothing. One restarted every signer at once, which is a cold start under any rules. The other passed under version 3 too: the liar must stay away until every copy of the block is gone.

**D69 said:** "A node whose disk is full stops, and loses nothing." A full signer now [keeps running](bugs/bug-storage-6.md), so that it can vote to unlist the dead keeper that filled it. That gives operators more than a stop did, and loses no more.

**Not replaced.** The words of D10 and D70 can never be true, so they could be. But a true D10 would only repeat D32 and E65, and a true D70 would repeat D81. D54 and D8 gave up something for their redesigns, so their marks stay.

## The rest

| Why they stay broken | Rows |
|---|---|
| No rule can tell the case from a sound one: old disks everywhere, resumed memory, retired keys, hashes that all have lost | P1, P2, P3, P5, D5, D32, D36, D44, D55, D71, E5, E16, E17, E21, E65 |
| A right answer needs the stop or the refusal | D1, D4, D70, D81, D95, E9, E12 |
| The words go further than the product | D8, D10, D11, D12, D42, D54, D59, D67, D78, E40 |
| An attacker or an overload costs more time than the words allow | D2, D16, D19, D25, D26, D27, D28, D29, D39, D50, D58, D79, D118, E11, E76 |
| A cure is known, and is not small: saving the head start with each vote, dropping old base blocks, asking signers about their links | D116, E14, E36, E96 |

E96's known issue had been deleted when a change of signers learnt to ask about links. A rolling restart does not ask, so that issue is back too, with a test.

## The delays, measured again

All are in simulated time, on 6537d0ff. A search bred from the saved attacks, once with 500 plays and once with 2,000. Longer searches have kept finding a little more, so a lower figure here shows no gain.

| Delay | The known issue said | Now |
|---|---|---|
| One hostile standing producer | 9.3 s | 8.8 s; 8.7 s |
| Three | 16.3 s | 15.4 s; 15.7 s |
| One, after a partition | 15 s | 13.5 s; 13.7 s |
| The first block after a partition, with blocks to fetch | 5.2 s, in another scene | 3.8 s; 3.9 s |
| One, and three, among quick blocks (500 plays only) | 3.3 s, and 8 s | 3.2 s, and 8.3 s |
| Three under version 1 (the saved attacks, replayed) | 26 s | 25.4 s |
| The p99 behind a backlog at 20 Mbit/s (one run) | 30 s | 13.0 s. With refs the longest wait was 8.3 s. |
| The first block after an outage at 5 Mbit/s (one run) | Up to 8.5 s | 6.5 s |
| The p99 while every sync takes 5 s (one run) | 50 s | 52 s |
| The longest wait after a minute with no quorum (one run) | 69 s, with processors that were short | 60.5 s, which leaves processor time out |

The delays that only a benchmark on many cores shows were not measured again.
