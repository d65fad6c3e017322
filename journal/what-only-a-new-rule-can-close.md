# What only a new rule, or outside knowledge, can close

Each of these bugs had a second attempt. This page says what was tried, and why the rest cannot be mended under rule versions 1 to 4. Each has a test that is expected to fail. The options were judged by reading, and none was built unless it says so.

## Two worlds that look alike

**A founding file without its last row.** What is left is a file that a founder may really have written, with the right total. So no reader can refuse one and take the other.

| Tried | Why not |
|---|---|
| Demand a closing line, or a count of rows, wherever a currency has a freezer | It refuses every such file that the manual has allowed so far. |
| Refuse a file that ends in frozen rows with no money | That refuses the whole file, and takes the cut one. |

Any operator who runs `genesis check --balances` with a whole copy finds the loss, since the root differs.

**Last balances with no notes, nonces or fees.** These looked like a sound hand-made file too, until [the writer gave every private network's file a row of fees](bugs/bug-e266838b-bare-last-balances.md). That cannot help a file which no tool wrote.

**Old dates from slow clocks.** Take a producer that hears half of the weight an hour ahead of it, and nothing from the rest. Either it is slow, or they are fast. An old date is mended by the next block, and a date that is ahead can never be taken back, so it must keep to the old one. The only other clock in reach is the base chain's. Bitcoin's dates may be two hours ahead, and the simulator's clock is often set by the same source as the signers'. To let it decide would turn one fast time server into dates that stay ahead.

**An anchored block that no disk has.** Its payments were confirmed, and nothing can bring them back. All that is left to choose is whether the chain stops or signs those heights again. It stops. To anchor only what a bucket has would end the stop, but the same payments would then be replaced with no warning. [The options](bugs/an-anchor-outran-the-buckets.md#what-was-done).

**Votes that fill while every bucket is dead.** A disk is finite. Once it is full, either an old block goes or payments wait for a bucket, and confirmations must not wait. [The log already uses its room, and warns at half](bugs/bug-e266838b-coldstart-6.md).

## The rules allow it

**A wiped signer that is convicted after a switch.** A vote does not name its epoch, so two honest votes from two epochs are, byte for byte, a liar's evidence.

| Tried | Why not |
|---|---|
| Convict nobody at the 15 heights above a switch block | Liars go free there. And a node keeps one piece of evidence for each signer, so a lie there would have to be told from later ones, in every epoch, by nodes that have yet to see the switch. |
| Sit out unless the new set makes no block without it | It narrows the case to the one in which the signer is needed, and adds a stall to just that case. |
| Fence off the turns that others have said *ready* for | A status does not carry those, and an earlier release could not read one that did. |

**A replaced key's other powers.** The ledger checks a taker, a policy's key and the owner in another currency against the address alone. A gateway could refuse such a transfer, but any other gateway or producer would take it. It would also lock out an owner who changed keys in one currency and meant to keep them in another.

**A neighbour's hash in a private proof.** A path to the root must have the hashes beside it, and those change when what lies under them does. To hide that takes fresh salts for every record in every block, or a proof that shows no path. Both change the state root.

**A free closed currency.** Signers could decline to pledge for a block in which an account admits itself. But an honest producer of the last release makes such blocks for any stranger, so during an upgrade a stranger could end its turns at no cost. And a block that is locked must be signed whatever it holds.

**A file of headers after a reorg.** The height of a base block must come from signers who are still trusted, and the switch block names only the tip. The receipt's own heights are the retired keys' word, and the dates are what rule version 4 stopped believing. So a file now also counts from the parent of its first header. One that begins just after the genesis's base block, which the simulator does not serve, then always works, and `verify` says so. The bug's script holds with such a file.
