# Proofs that do not lie, and do not grow

## The problem

Four faults had one root: a proof did not say what its block was made under, and a checker could not tell it.

- **Retired keys forged `final`** for a client that had seen them retire. The client refused their blocks above the switch, so they signed one at the
  switch's own height, and anchored it. `Incoming` credited 1,000,000,000 from an empty account.
- **A gateway could hide a change of the fee.** The same keys signed before and after, so a proof held with its switch cut off, and a statement showed false fees as proven.
- **A receipt under rule version 99 was accepted.**
- **Every change of a setting added 83 KB to every proof, for good,** with 200 signers. After twelve, a new TypeScript client took 69 s over a receipt.

## What was chosen

[The formats](../docs/reference/formats.md#receipts-and-balance-proofs) have the details. They came in with 0ff1686.

**A header names its own epoch:** the count of switches, the rule version, and the hashes of the signers and settings. That costs 76 bytes a block, 1.2 GB a year.
Settings are then proven by a hash, so a proof needs no switch of settings, and nothing is left to hide. The count moved out of the signer set, whose hash
now survives a change of settings. Approvals and readies sign the count instead. The readies are easy to miss: without it, a mandate would outlive a switch of settings.

**One path proves a retired set's block.** It leads from the highest block in the proof to the history root of that set's last block. It never changes, so a
renewed receipt holds for good, and does not grow with later switches. It is the highest block that needs it, since retired keys could otherwise anchor a true block to call it final.

**A client names what it knows by a hash of all its switch blocks.** Three simpler names were weighed, and not built:

| Name | Why not |
|---|---|
| A count | A client with one forged switch is never sent the true first one, and never learns why proofs fail. |
| The hash of the newest set | A forger hands over to the true set, in a block with a history root of his own. The client then believes his old blocks for ever. |
| The hash of the newest switch block | The same, with the true later switches added after the forged one. |

**Two switches from one set stop a client, and the conflict is saved.** Keeping the first would reward the forger for being early, and dropping both would let a restart do so.
The price is that retired keys can stop a client that learnt of their retirement by itself. A shipped list is what ends that, so it outranks a saved one.

**TypeScript checks in slices of 15 ms,** so `Verifier` became asynchronous. A worker would need help from each app's bundler. It checks only the proofs of possession
of keys that join, in one batch for each switch. It unpacks keys that it already trusts without testing their group, which took most of the 2.5 ms that each cost.

## Measured

With 200 signers of equal weight who all sign, after 100 changes of settings and 12 of signers that each replace ten. The machine was busy, so times
vary by half from run to run. [The records](../bench/results/proofs.txt) have every run.

| Bytes of a real gateway's reply | First day | Catching up, once | Up to date |
|---|---|---|---|
| A payment with its proof | 1,559 | 998,139 | 1,561 |
| A balance | 3,623 | | 3,625 |

An app's first payment after each start also brings the settings, unless they are still the genesis's. On a devnet that made it 6,481 bytes against 5,768, which is 12% more.

| A TypeScript client's first receipt, median | f6bf1b3, first day | First day | New, on the old network | With its saved list |
|---|---|---|---|---|
| Node 20, 11 runs in turn with f6bf1b3 | 756 ms | 210 ms | 2,331 ms | 239 ms |
| Chromium | 424 ms | 150 ms | 1,054 ms | 139 ms |
| Chromium, slowed six times | 2,722 ms | 736 ms | 7,066 ms | 753 ms |
| The longest freeze of that slowed page, in any run | 3,254 ms | 240 ms | 299 ms | 188 ms |

The aims were 3 times, and a third of, f6bf1b3's time. In Node they are 3.1 times and 0.32, so the first is just missed; the worst runs were 4.2 and 0.38.
A new Go client takes 250 ms, and one with a saved list 13 ms.

**A wrong guess.** The first measurement gave 2.4 times, and it seemed done. It had run the two programs one after the other, while the machine grew quieter.
Run in turn, the same code gave 3.6. Merging batches and a quicker square root brought that to 3.1. More than half of what is left is the 120 proofs of possession.
A client could skip them, since the old set's honest signers checked them before they signed the switch. That was not done: every checker still refuses the same sets.

## What is left

- A whole receipt still has 42 KB for each change of signers, or twice that in hex. A switch that listed only who leaves and joins would cut that twentyfold.
- A new client that believed a forged block *below* the true switch is not told when it meets that switch. The receipt gets the verdict "retired" only if it is checked again.

## Room for currencies

Several currencies would need no change to these formats. Their list would go in the settings' `more`, under rule version 2. Old nodes could read that switch and stop at
it, and old wallets would stop at the first header that names version 2. A wallet would prove a currency's fee and decimals by the settings' hash, as it does the fee now.
A statement already fetches the settings of each epoch in which it counts fees, and would do the same for a rise of supply. Receipts carry a transfer as
bytes, so new kinds need only a higher bound on its length.
