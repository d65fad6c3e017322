# Breaking payouts in parts, and the wallets' last changes

One who wrote none of it tried to make a firm's books wrong. No rule gave way. The clients did, in four places.

## What broke

- [Rows of a bulk transfer passed for paid](bugs/rows-that-passed-for-paid.md), in two ways.
- [A ref was paid twice after two refoundings](bugs/old-store-vouched-after-two-refoundings.md).
- [A webhook on which its endpoint hangs](bugs/refused-webhooks.md#an-entry-on-which-the-endpoint-hangs) held up its account.
- [A read waited for each lost gateway in turn](bugs/lost-gateways-in-a-row.md).

## What held

Each scene ran once on real processes, with four signers, two gateways and a window of 240 blocks. Each had 3,500 rows in four parts, which a stranger also posted as bare bytes.

| Scene | What came |
|---|---|
| Two drafts of one file, later parts first and out of order, and `send --csv` from another machine in between | The second draft was rejected whole. The first skipped the 927 rows that the other machine had paid. |
| A change of keys after two parts | The other 1,631 rows were rejected, and the next draft had just those. |
| The fee rises after the lead, a new draft pays the rest, and the fee falls | The old parts became valid again, and all their 2,557 rows were skipped. They cost their fees. |
| Signers, producers and gateways lose power after the lead. Then a signer and a gateway are wiped | Later parts were confirmed, one through the wiped gateway. |
| The window then moves past the lead | The last part had lapsed at both gateways, and stayed so after a new lead. |

After each, the payee had every row once, and the payer's statement was given. `notify` told of 14,000 different entries, and the audit passed.

On the same network an endpoint hung on one entry of four. The others had all come after 142 s, in their order. By reading, an entry that is set aside is synced before it leaves its line, so none is lost. It can come after later ones, so the manual now says to order freezes by their height.

A replaced key was refused as a taker by its policy, by its address and in an order, and a link's name gave a policy the present key. `--resent` passed no changed amount, and left nothing behind that let a later run pass. A first try that found no gateway did not make February's rent pass for paid.

## What is left

- [The known gap in pain.001](bugs/repeated-end-to-end-id.md) is real. One machine paid April's WATER, and another then called March's paid, whose file was older than that payment.
- Not tried: a restore from an old disk, or a new node's join by a snapshot, with a lead in the window; a window that is full by its count; receipts of single rows, apart from those in a statement.
