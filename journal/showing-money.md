# Showing money

Currencies, policies and freezes left records, proofs and the index as they were. So the gateway and the clients needed few new parts. The work was in finding
what had assumed that an address is random, that a transfer is short, or that one id means one string of bytes. We found these by reading, and by looking at the explorer's pages.

## What assumed too much

| Assumption | What would have happened | Now |
|---|---|---|
| An address's first 8 bytes tell accounts apart. | All policies of a currency share 7 of them. An event stream for one account in pesos would have read one in 128 of all transfers in pesos, only to throw them away. | Streams use the last 8 bytes. The index on disk hashes the whole address, and needed no change. |
| People know an address by its first letters. | The explorer showed `qw1w9mkz…` for every policy. That left 30 bits at the end, and a thief can search that many for a look-alike. | Lists show the last 11 letters. That is 51 bits, which is still no reason to copy an address from a list. |
| A batch fits in 8 MiB. | 8,192 of the longest transfers are 8.2 MiB in hex, so a client's full batch would have been refused for good. | 9 MiB. A wait, and the blocks kept in memory, are charged by the weight of their transfers. |
| A payment can count its expiry from the last proven block. | A gateway that has been cut off for over 300 blocks gives a true but old proof. The payment would have expired before it was sent. | Both wallets add the blocks that the clock says have passed, up to a day's. After an outage that guess is too high, and the payment only lasts longer. |

One id can now have several sets of signatures. The gateway needed no change for that: it already checked the signatures of any copy that differs from the
block's, in order to catch forgeries. A test now holds it to that, and the TypeScript client's outcome takes the block's copy.

## Proving every rise of a supply

A rise goes to the issuer at the end of a switch block, with no transfer. So the issuer's statement must find the changes of settings in its period.

We considered a call that lists them. But a gateway could leave one out, so the client would have had to check the list against headers anyway. The existing calls are enough.
The client starts from the settings that its balance proof names, and asks since when they have been in force. It proves that switch block's header, which names
the settings before it too, and repeats from there. A gateway can skip only a run of changes that ends at the settings where it began. A supply never falls, so such a run holds no rise.

This takes three requests for each change. The walk stops at the start of the period, or as soon as the supply is the genesis's, and a plain key's statement skips it.

## Smaller choices

- **The money in circulation has its own call,** because three separate reads can straddle a block. A rise of the supply would then show as money in circulation.
- **Parquet repeats `code` and `decimals` in every row.** A separate table of currencies would have to be written again at each switch, and joined in each query. Neither value ever changes,
  so the files still depend only on the chain.
- **`/v1/settings` keeps `min_fee` and `reserve`,** as those of currency 0. A client that only makes plain payments goes on working.
- **The explorer says who is down by the gateway's links,** and not by votes. Nobody votes in an outage, which is when the question is asked.
