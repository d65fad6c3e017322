# Currencies, shared keys and freezes

**The problem.** There was one currency, a treasury was one key, and nobody could stop a stolen phone. Commit 75133d4 built a cure on three rules: everything is a
transfer; an address says what it is; and in each block only one party can send from an account. But it changed the genesis's bytes, so it could not open a network that
existed. This page has what it took to make that work rule version 2. [The formats](../docs/reference/formats.md#policies-and-currencies) have the rules.

## Money that was paid to a marked address

Version 1 pays any 32 bytes. Version 2 reads a currency from an address. So anyone could pay dollars to their future peso address, and wake up with pesos that no issuer made.

| Option | Verdict |
|---|---|
| Salt the mark with something that is unknown before the switch | Weighed. An address would no longer say what it is without the settings. |
| A bit in the record that says which currency its balance counts | Weighed. No scan, but every reader of a proof, in three languages, must know the bit for ever, and a careless one shows dollars as pesos. |
| **At the switch, move those balances to the network's account** | Built. Nobody could spend them anyway, each supply stays whole, and no record changes its layout. |

We feared the scan, since it reads every address inside one block's time. `BenchmarkSweep` gives 27 ms for 40 million accounts on four cores of a shared machine (one run of five). It was not timed with millions of marked accounts, each of which is a change in that block.

The sweep leaves two traces. An old payment to a marked address is still in that address's history, so `Transfer.Currency` is 0 for it, and wallets skip it. And an old proof of such an
address counts currency 0, so `Verifier.Account` refuses it. A header does not give the next block's rule version, so that also refuses the proof from the switch block itself.

**A key can begin with the mark.** Six bytes take 2^48 tries, which is within reach. Such a key can pay under version 1, and 75133d4's parser would then have read its signature as a policy, and
failed on a signed block. A new bit in the kind would have cured that, but changed the format and its vectors. Instead a payment has a policy only if one that hashes to its sender follows the body,
which no key can arrange. So parsing does not depend on the version, and `CheckRules` says what each version allows.

**Currency 0** keeps its prices where version 1 has them, and its supply in the genesis. The switch that first lists it must give that supply, and is no rise.

## Roles

- **The issuer cannot be seized.** The design gave the seizer every frozen account. With a seizer apart from the issuer, the two sets of keys that are kept at hand could then have frozen the issuer and taken
  all that is unissued. An issuer whose keys are stolen is frozen, replaced by a switch, and only then seized.
- **In a closed currency an account is frozen by the payment that opens it,** and not at the end of the block, or money could pass through it within the block. The issuer, the freezer and the network's account are exempt:
  otherwise nobody could admit anybody, and fees could be seized.
- **An admission is a kind of its own.** At first `admit` was an alias of `unfreeze`, so a nightly list of all customers would have released every thief. Then it read histories, [which a liar defeated](stealing-money.md#admission-in-the-rules).
- **A draft must be told its block's switch,** since a switch now moves money. It refuses to give an earlier root for another switch.

## Amounts

In 75133d4 a cell of `1200` paid 12.00 dollars, while statements wrote `12.00`. A spreadsheet saves that as `12`, which then paid twelve cents.

| Digits alone mean | What goes wrong |
|---|---|
| The smallest unit | The above. |
| Whole units | Every script of 82e19f7 pays a hundred times too much on the day that its currency gets decimals. |
| **Nothing, unless `--amounts` says** | Such a script stops until it is given the flag. |

A currency with no decimals reads as before. Statements write the code in each cell, which also keeps a spreadsheet from dropping the decimals. Payouts and lists of accounts were tried in 105 forms in which
people and spreadsheets save files. None was misread; those with an extra column, an exponent or bare carriage returns are refused with the cause.

The price is one more request. While the genesis leaves currency 0 unnamed, `send` must prove that no switch has named it. If it cannot, it follows what an earlier run signed, and signs nothing. Codes and decimals never change once given, so those are kept on disk.

## Lists

A freeze of an unused address must open it, so a wallet proves each account of a list before it sends any. With 8 reads at once, a list of 10,000 took 28 s on a busy machine.
With five signers in five regions it took 251 s, since each read waits for a round of vouching. There 128 at once took 22 s, and 512 took 11.5 to 12.1 s in three runs, which is what Go now does. A thousand unused addresses went from 48 s to 3.8 s.
TypeScript asks 64 at once, and was not timed. A thief on a list still has that long, so freeze an urgent account by itself.
The warning about a payout's frozen receivers first read them one by one, and gave up after 10 s. Read 32 at a time, 5,000 take 3.4 s.

## What a plain payment pays for it

The aim was at most 4%. `bench/measure --net '--signers 16 --accounts 100000' --load '--rate 20000 --duration 20s --reads 0'` ran five times for each of 94482879 and 3034c98c, in turn.
Those differ only by the ledger's, the pool's and the gateway's part of this work. The machine had 32 cores without IFMA, and a host that kept them waiting for 1 to 56 s in a run. The audits' verdicts were not kept.

| | Before: median, and each run | After |
|---|---|---|
| p99 of the wait, ms | **2,163**: 2,173, 2,171, 2,163, 2,148, 2,150 | **2,155**: 2,204, 2,155, 2,173, 2,150, 2,150 |
| All nodes' processor time for a transfer, µs | **403**: 471, 417, 403, 402, 374 | **408**: 416, 408, 415, 389, 372 |
| One signer's, µs | **15.0**: 18.1, 15.5, 15.0, 15.0, 14.1 | **15.0**: 15.6, 15.0, 15.7, 14.8, 14.1 |

The medians differ by −0.4%, +1.2% and 0%. The runs' processor times spread by more than the aim, since they follow the host's waits. In the last pair, when the host was nearly idle, the difference was −0.5%.

## What was not done

The audit reads transfers with its own parser, and replays each rule by itself, but one author wrote both sides. 75133d4's drill `bad-money`, in which a lying producer breaks each rule, was not brought over:
planted bugs cover those rules in `accounts` instead. The load generator still sends only plain payments, so the drill adds a fifth in pesos and under three keys by itself, outside the recorded history.
