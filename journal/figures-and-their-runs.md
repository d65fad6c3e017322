# Each figure of the performance page, with its runs

[The page](../docs/performance.md) had grown into this table, which told of spoiled runs, drafts and earlier releases beside the present figures. It now gives each figure once, as a range if it has several runs. The table is kept here as it stood.

A run whose load is over 100 ms late is *void*.

| What | Measured | Target | Commit, and runs |
|---|---|---|---|
| **[Full size, quick blocks](where-the-time-goes.md#the-seventh-run-after-the-work-on-speed),** near gateways: the median wait in calm | 0.51 to 0.53 s | Distance alone takes 0.45 s | ae2af657, audited, four |
| Its p99 | 0.65, 0.66, 0.84 and 0.76 s | 0.7 s: **missed** twice | In those two, hosts starved a gateway |
| A surge to 60,000 | 0.73 s | 2 s | ae2af657, audited, one each |
| A lost region | 2.08 s | 3 s | |
| A killed producer; a silent one; 30% forging | 0.71 s; 0.96 s; 1.68 s | 2 s | The last two are void: a load ran 0.11 s late |
| 30% of the weight frozen | 4.89 and 1.77 s | 2 s: **missed** | Two. The second is void: 0.12 s late |
| The longest wait after a partition of 10 s; after every node is killed for 10 s | 15 s; 74 s | 13 s; 40 s: **missed** | Both void: 0.2 and 23 s late |
| **[30 signers with packets of 1,500 bytes](where-the-time-goes.md#the-sixth-run-packets-of-1500-bytes-and-liars),** at 10,000 a second: calm; 30% mute; a stalling producer; two blocks in a partition | 0.60 s; 0.88 s; 1.53 s; 3.07 s | 0.7 s; 2 s; 3 s; 3 s: **missed** | 5b1a5100, audited, one each |
| **[Full size, 2 s blocks, at 5,000 a second](where-the-time-goes.md#the-briefs-own-job):** calm | 2.65 s | 3 s | ae2af657, audited, one. Its faults ran with only half of the load |
| **[A signer that is 5 s behind](a-signer-that-is-behind.md)** at 30,000 a second is at the tip in | 1.2, 1.5 and 2.0 s | 2 s | Just before 495cdb8c; three, audited, with 16 signers on one machine |
| **[Full size, 2 s blocks](later-measurements.md#at-full-size),** any gateway, the worst kind of sender: calm | 3.9 and 2.9 s | 3 s: **missed** | Just before 72e50e95, one or two each |
| A surge; a silent producer; 30% lying | 4.2 s; 4.0 s; 3.4 s | 5 s | |
| 30% frozen | 31 and 7.4 s | 5 s: **missed** | |
| A lost region | 8.5 s | 10 s | |
| A stalling producer with liars' help; two blocks in a partition | 12.5 and 4.5 s; 14.1 and 10.6 s | 10 s: **missed** | |
| **[One machine, 50 ms blocks](cheap-blocks.md),** 30 signers in five regions: 20,000 a second | 0.60 s | | 9ffc2d86, the worst of three |
| [30,000 a second](the-quick-ceiling.md#the-fixes-since-e266838b), which fills the machine | 1.1, 4.8 and 3.1 s | 0.6 s: **missed** | a6a32654, three, audited; the second is void. Not run since with 100 ms blocks |
| An earlier release there, with 100 ms blocks | 1.17 to 1.41 s | | 792f9efc, three, one audited |
| The same network with 2 s blocks; the last release | 2.82 s; 2.82 s | 3 s | 52a08415 and 792f9efc, the worst of three, audited |
| A surge to 60,000 and a killed producer, with 4 signers in one region: quick blocks; 2 s blocks | 0.24 s; 3.03 s | 5 s with 2 s blocks | 52a08415, the worst of three, audited |
| 200 signers, 100 ms blocks, 2,000 a second, which fills it too | 4.2 s | 0.65 s: **missed** | A draft, one, not audited |
| What a block costs one of 100 signers | 20 ms | 8 ms among 200: **missed** | 9ffc2d86, the worst of three |
| **[Faults on that machine](old-against-new.md#faults-among-quick-blocks),** with 30 signers at 30,000 a second: the longest wait for a killed producer; a silent one; one that throttles | 1.42 s; 1.51 s; 3.94 s | 1.1 s; 1.1 s; 1.5 s: all **missed** | 52a08415, one each, not audited |
| 30% frozen; and one more signer starved; a frozen gateway | 1.11 s; 3.90 s; 1.80 s | 1.5 s; 3 s: **missed**; 1.5 s: **missed** | |
| The longest wait that a searching attacker found, with quick blocks and one standing producer; three | 3.28 s; 8.25 s | 2.5 s; 4 s: **missed** | Simulated time |
| [The same with 2 s blocks](later-measurements.md#under-attack), and one standing producer | 9.3 s | 8 s: **missed** | Simulated time |
| **[The ceiling](old-against-new.md#against-792f9efc):** 250,000 a second for 12 s on one machine, 4 signers | 2.65, 2.71 and 3.09 s | 3 s: **missed** once | 52a08415, three, the worst audited |
| [With quick blocks](the-quick-ceiling.md): carried of those; by 792f9efc | 183,000, 218,000 and 232,000; 166,000, 209,000 and 249,000 | No less: **missed** | 8898f9be, three pairs, not audited; half are void |
| With 200 signers, 30% of them mute | 170,000 a second | 250,000: **missed** | Just before 72e50e95, one |
| With quick blocks: carried when 400,000 a second are offered | 189,000, for 202 s, when the load died | 250,000 for five minutes: **missed** | 8898f9be, one, not audited |
| With quick blocks, when every sender differs: carried when 250,000 are offered | 160,000 a second, p99 12.8 s | 250,000: **missed** | 52a08415, one, not audited |
| **[Bulk transfers](old-against-new.md#throughput),** with disks in memory: one ref for each; a ref for each row | 642,000 and 481,000 payments a second, 1,000 to a signature, p99 1.92 and 0.85 s | 1,000,000: **missed** | 52a08415, one each, not audited |
| `send --csv` of a million rows, to the last proof | 16.4 s | 10 s: **missed** | 52a08415, one, not audited |
| [What changing keys and openers add](keys-and-openers.md) to a plain payment | 1.2% more instructions; not timed | 2% | a38bdb7d, one count |
| [A private network](a-private-network.md), 30 signers at 6,000 payments and 24,000 reads a second: its p99; an open one's; before the feature | 0.54 s, with 21% more processor time at gateways; 0.55 s; 0.59 s | 1% more when open: no cost seen, but runs differ by 5% | 3642baaf, the median of three |
| **[One gateway](later-measurements.md#one-gateway)** of 8 cores, at 25,000 payments and 100,000 reads a second | 2.4 s; reads 0.21 s | 3 s; 0.5 s | 5eff4a0fb, the worst of three |
| **[200 million accounts](later-measurements.md#two-hundred-million-accounts):** a signer's memory; a gateway's | 12.7 GiB; 13.4 GiB | 15 GiB; 20 GiB | Just before 40e028ec, an hour |
| A signer is back after a crash; from an empty disk | 15 s; 88 s | 20 s; 120 s | The worst of three |
| Confirming after every node loses power | 17 s | 30 s | The worst of three |
| [The same two with 50 ms blocks](two-hundred-million-quickly.md): from an empty disk; after losing power | 102 s; 19 s | 120 s; 30 s | One each, audited |
| [What a year of chain adds](shortcut.md) to a start from an empty disk | 68 to 84 s | | Three |
| **[Beside CometBFT](old-against-new.md#the-baseline-and-cometbft):** a signer's processor time for a transfer | 13.0 to 14.5 µs, against 90 to 94; the baseline takes 30 to 31 | A tenth: **missed** | 52a08415 and 39d571d, three, audited |
