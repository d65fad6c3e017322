# The Python client reported a payment that was not made, and signed any fee

**Found by** a reviewer of commit 59b8f94.

**How it showed.** Two runs that saw the same proof both printed `confirmed`, and the shop got one payment. A gateway that edited `min_fee` had the account's balance paid to the producer.

**Cause.** `pay` gave no tag, so both runs signed the same bytes. And it took the fee on the gateway's word.

**Fix.** It signs with a random tag, and reads the fee from the settings that the proven header names. It also bounds how much of a reply it reads, and how long it waits for more.

**Test.** `TestThePythonClientBelievesNoGatewayAboutAPayment`.

**Cost.** A transfer is 8 bytes longer, as the other clients' are.
