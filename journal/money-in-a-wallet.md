# Money in a wallet

The ledger's rules for currencies and freezes are short. These are the choices that they left to the Go client and the command line. None was a question of speed, so nothing here was measured.

## When a payment expires

A payment that a freeze has stopped is only pending, and would go through at the unfreeze. So payments now expire after 300 blocks. But 300 blocks after what?

- **After the proven height** was our first answer. A wallet signs from a proof that may be a minute old, and on a devnet with 100 ms blocks that is 600 blocks. So we added a block for each interval since the proof was fetched.
- That was still wrong, as we saw on reading it again. A gateway that has been cut off for ten minutes proves an old block in good faith. Before this change, the payment went on to the next gateway and was confirmed. Now it
  would be born expired, and its ref could never be paid.
- **Chosen:** count from the block's date as well, up to a day. The wallet's clock can then only lengthen a payment's life. The price is that a payment signed during an outage lasts longer than 300 blocks.

`--valid-for` used to add to the height in a gateway's status, which has no proof. It now counts from the same estimate.

An order for co-signers lasts three days. Ten minutes is too short to find three people, and with no end, every signed copy is a cheque that never goes stale.

## Where the decimal point goes

A transfer has only its currency's number. If the proposer of an order could also tell co-signers the decimals, 50,000.00 could be shown as 500.0000. Putting them in the order's file would do just that.

Codes and decimals never change, so the genesis is enough for the currencies that it lists. For one that was added later, an offline machine takes a file of switch blocks, and checks them against the genesis, as an approver of settings does.
With no such file it shows a bare count and a warning.

On the command line `12` stays twelve of the smallest unit, as scripts expect, and whole units need the code: `12USD`. A forgotten code then pays too little, and never too much.

## A seizure is always an order

`send` recognises a command that is run again after a timeout, because the wallet has a record of its account. The issuer has no record of the account that it seizes from. Had `seize` signed and sent in one step, running it
again for part of a balance would have taken that part twice. So it only writes an order, and the file is the record.

A seizure can copy every field of the owner's pending payment, the tag too. The client took two transfers that differed only in their fee for one payment, and compared them field by field. It now compares the kind as well.

## Rises of supply in a statement

A rise is no transfer, so no history lists it. The statement walks back through the changes of settings, and asks a gateway where each began. That answer has no proof, and needs none: the header there must name the settings
that the step set out from. A liar can skip only between two moments with equal settings, and since a supply never falls, no rise lies between them.

## The list of switches

`Client.Signers` used to return every switch block, though retired keys could forge those of settings. We could have had gateways add a path to a later history root for each. Nothing needs them, since a change of signers names all the
settings, so they are now left out. Writing the test showed a second fault: `NewestSwitches` took the longest list, and retired keys can make one of any length. It now prefers the later signer set.
