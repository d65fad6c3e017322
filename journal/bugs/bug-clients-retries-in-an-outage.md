# A busy sender made a storm of retries in an outage

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** After a minute with no quorum at full size, gateways refused 65,000 requests. The slowest transfers were those of senders with many payments open.

**Cause.** There were three. Waits grow in an outage, but each new call began with a short one, and its miss moved the sender's whole backlog to the next gateway. A wallet that was kept
waiting sent that backlog once more, to unblock itself. And the oldest payments shared a request with the newest, which is answered only when all of it is decided.

**Fix.** In Go and TypeScript, all of a sender's calls lengthen their waits together, a wallet leaves out what its own calls are sending, and only payments of about one age share a request.

**Test.** `TestAnOutageDoesNotKeepMovingABusySendersBacklog`, `TestABusySenderSitsOutAnOutageAndHearsOfItsOldestFirst` and `TestAWalletThatIsKeptWaitingDoesNotSendItsBacklogTwice`.

**Cost.** After an outage, a gateway that withholds can keep a sender for 16 s, where it was 4 s. The full-size run has not been repeated with these changes alone.
