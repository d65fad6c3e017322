# Attacks on a busy gateway slowed other clients

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

## A long list held its slot to the end

**How it showed.** A flood of reads of large pages [took other reads to 325 ms](../sharing-a-gateway.md#what-the-drill-missed), where the target is 250 ms.

**Cause.** One cause was found by reading. Time is shared out when a slot comes free, and a page of 1,000 transfers or blocks made all its reads of the disk in one turn. So one address could hold every slot for a whole page.

**Fix.** Histories and the lists of blocks and tenures let others go first every 5 ms, as streams do. A page is still encoded in one turn.

**Measured.** One address kept 8,000 requests for pages of 1,000 archived transfers open, beside 500 honest payments a second. The nodes, the load and the flood shared four cores, and the flood had a low priority.
Another address made 150 reads of each of three kinds: a proven balance, a short history and a receipt. The worst kind had a p99 of 89, 71 and 70 ms in three runs. With four addresses it had 77 ms, and under pages of
1,000 blocks 52 ms. No honest read was refused. The 325 ms had been measured at a load average of about 220.

**Test.** `TestALongListLetsOtherReadsGoFirst` counts the reads of the disk that another request waits for.

**Cost.** A long list takes longer while others wait.

## A carrier's address gets one share

**How it showed.** Under attacks from 26 addresses, wallets behind one carrier's address [waited 6 to 10 s](../refused-work.md#found-and-not-mended), where the target is 3 s.

**Why it seemed that no rule could mend it.** Attackers can send just what the carrier sends, payments included. The gateway then sees 27 addresses that are alike, so whatever it gives the carrier it must give the others too.
A carrier that needs more than a 27th of the gateway then waits. Only a weight that the operator gives it can tell them apart. `clients.carriers` now gives that weight by address, since a carrier's wallets have no partner key.

**Fix.** An address now [earns weight](../telling-wallets.md#a-carriers-address) by the accounts whose payments are confirmed through it.

**Test.** `TestAttackersWhoCopyACarrierDoNotSlowItsWallets`. In simulated time the carrier waits 7 s with the weight of one address, and under 250 ms with the weight of two.

## Attackers with a carrier's accounts

In the same model the carrier has 200 paying accounts. If its 26 rivals have as many between them, it waits under 3 s, since an account counts for only one address.

If each of them has 200, the 27 addresses send alike, and have alike confirmed. A rule sees nothing else, so whatever it does to one it would do if that one were the carrier. Together they ask for 2.7 slots, and there are 2, so some must wait.
A rule that kept any seven waiting to spare the rest would still starve the carrier one time in four. Favouring whoever came first has the attackers come sooner, and shuts out a carrier's new addresses.
Those attackers are 5,200 customers who pay their fees, so this is now among the things that no rule prevents.

**Tests.** `TestAttackersWithAsManyAccountsAsACarrierBetweenThemDoNotSlowItsWallets` and `TestOnlyItsOperatorCanTellACarrierFromAddressesThatEachHaveAsManyAccounts`. In the second all 27 wait alike, and a carrier that is listed with twice the weight that it would earn waits under 250 ms.
A listed weight replaces the earned one, and does not add to it.
`TestAttackersWhoEachHaveAsManyAccountsAsACarrierDoNotSlowItsWallets` holds an unlisted carrier to the promised 3 s, and is expected to fail.
