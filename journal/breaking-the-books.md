# Trying to make a firm's books wrong

Links, refunds, bank files and approved payouts had been tested only by their authors. Here they were used as the manual says, on real processes: one open devnet and one private, with two currencies and a window of 16 blocks, so that refs were soon forgotten. Each scene was played once on each network, unless it says otherwise.

## What broke

- [A replaced key came back in new policies and pockets.](bugs/replaced-keys-in-new-policies.md)
- [February's rent passed for paid.](bugs/repeated-end-to-end-id.md)
- [A link for pesos was shown in dollars.](bugs/link-shown-in-the-payers-currency.md)
- A pain.001 with a blank `Ccy` was paid, and the lawful amounts `.50` and `+1.50` were refused. Both are mended.

The first two have one shape: a word that had two meanings once a later feature came. An address was a key until keys could change. A ref is unique, and a bank's id need not be.

## What held

| Feature | Tried |
|---|---|
| Links | Paid from TypeScript and then the command, with memos of composed and decomposed accents, a byte order mark, outer spaces and escapes. Paid again after the payer's keys changed, and after the link expired. |
| Refunds | After both parties changed keys. Killed four times, then from a restored folder. An id in capitals. An amount of 0, or empty. Four machines at once. One name from both clients. Of a bulk row, and 110 in one bulk transfer. A hold and a bulk transfer are refused. On the open network only: of a take, and a skipped row is refused. |
| pain.001, on the open network | 3,000 rows in pesos, killed, and run from three machines. The wrong currency, a numeric one, and too many decimals. Ids with signs, quotes and double spaces. 18 ways of saving the file. |
| camt.053 | The entries lead from the opening balance to the closing one, with no reference twice, through rekeys, holds, takes and bulk rows. On the open network only: a skipped row has no id, and two periods that meet at a block's millisecond have each row once. |
| Approved payouts | Submitted again from another machine, and after the window. Drafted by two clerks. Renamed, added to and edited between two drafts. Signatures of two orders mixed. On the open network only: expired, in pesos, and drafted again after skipped rows. |

## Leads

- On a private network, `order submit` with no `--as` cannot prove an overtaken order rejected. It waits five minutes, and says "pending" without naming the pass that it lacks.
- An order pays a receiver that was frozen after the draft. The ledger allows that, and only drafting looks.
- While a refund is signed and unsent, another of that payment from the same machine is refused with a message about refs. Running the first again ends that.
- A stolen key still controls its address in each currency whose keys were not changed, even one that has never been paid.
- Not tried: refounded networks, currencies with openers, and faults of nodes.
