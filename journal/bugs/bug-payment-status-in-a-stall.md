# Liars and a partition could get a payment a lower status

- **How it showed:** by reading. Under rule version 4, in a stall, a payment that was sent again with no token got its status on the word of over 30% of the weight. Liars with that much could say that there was no later block, while another gateway said `final`.
- **Its siblings:** a payment whose block came during its own request was taken for new, and needed no quorum either. But a machine that has been paused takes itself for current, and liars can hand it an old block. And a wait that was cut short for its memory asked nobody.
- **Fix:** one rule. With no token, a status below `final` needs a quorum's word from after the request came, in a reply to a payment as in any read. Otherwise the reply is `behind`, and the payment is safe to send again.
- **Why it costs no round trip:** the quorum's word need only be newer than the request, and not than the block. A calm gateway now asks four times in each interval, and at most every 100 ms, so that round is over before the block comes. At 2 s that is the old pace.
- **What it costs:** a wallet with no token, whose reply was lost, does not learn of its confirmation until the stall ends.
- **What stays:** a gateway that lacks the block must still take the payment, and says `pending`, with `Quillway-Stale`. The other option was to refuse all new payments in a stall, which breaks D81.
- **Deleted:** `View.UnpassedAt`, and the three cases of doubt in `awaitMarkedStatuses`.
- **Test:** `TestLiarsAndAPartitionGetNoLowerStatusForAPayment`.

| Tests that changed | Change | Why |
|---|---|---|
| `TestAGatewayThatNoSignerVouchesForGivesANewClientOnlyWhatIsFinal`, `TestNoPaymentWaitsForAQuorumToVouch`, `TestTheRuleForStatusesThatAreMarked` | With no token, they expect a refusal where they expected `confirmed` | They asserted the bug. A token, and version 3, keep the old check. |
| `TestANewPaymentIsConfirmedSoonThoughTheSignersAreSilent` | Pinned to version 3 | The same. `TestAPaymentWithATokenIsConfirmedThoughTheSignersAreSilent` has version 4. |
| `TestOnlySignersThatHaveSignedNothingLaterLeaveAGatewayUnpassed` | Deleted | It tested the deleted field. |
