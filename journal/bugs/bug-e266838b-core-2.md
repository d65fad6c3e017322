# In such a currency, one free transfer had honest producers deposed with no end

- **Id:** core-2.
- **Found by** a model that tested e266838b and wrote none of the code.
- **How it showed:** A new account's first payment came with a change of keys that it sponsored. That stayed "waiting for block", and producers lost 18 turns in a minute.
- **Cause:** A pending set read a receiver again only if it lacked something. But a first payment can freeze its receiver, so the outbox kept a clock running that no draft could stop.
- **Fix:** That of [core-1](bug-e266838b-core-1.md). A sender whose account is empty is also read again when it is paid, which covers an opener. So is every sender after any switch, since that may unfreeze a freezer.
- **Test:** `TestAnOpenerThatIsBornFrozenWhileItsTransferWaitsBlamesNobody` and `TestASwitchThatChangesNoPriceStillUnfreezesAFreezersTransfers`.
- **Cost:** None.
