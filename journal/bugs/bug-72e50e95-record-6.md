# Open: without a quorum, running gateways refuse plain reads

- **Found by** a model that checked a record of clients' requests against the promises, and wrote none of the system.
- **How it showed:** With no quorum, a gateway that had been running answered `behind` to a plain read of a balance or the status. D70 says that it goes on answering reads.
- **Cause:** D80 says that a gateway answers a read of the present only while a quorum vouches for it. Both cannot hold. A gateway that hears half of the weight sees the same whether the rest is down, or is signing blocks with liars from its own half. An answer would be right in the first case, and an old balance in the second.
- **Fix:** None. The promise of a right answer wins, so D80 holds and D70 is marked broken. The gateway still serves the past and takes payments, and `allow_stale=true` gets any read with its age. [Vouching](../vouching.md) has the design.
- **Test:** `make open-bugs BUG=record-6` shows the refusal, and `TestAGatewayThatNobodyVouchesForServesThePastAndTakesPayments` what still works.
- **Cost:** In an outage, a client that can use an old answer must ask for one.
