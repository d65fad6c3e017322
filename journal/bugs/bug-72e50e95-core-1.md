# A gateway that was cut off took `final` back

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** One gateway said `final`. A client with no token then asked another, which had lost its peers and its base node, and got `confirmed`. Only a header said that the answer might be old.

**Cause.** Reads of the past were never refused for want of vouching. But a status is not of the past: it rises.

**Fix.** A gateway that is cut off, and hears no signers, gives a status below `final` only with a token or `allow_stale=true`. Otherwise it says `behind`, to a transfer that is sent again too. In a stall it still serves the past.

**Test.** `TestAGatewayThatIsResumedAndCutOffSaysThatItsAnswersMayBeOld`. It and `TestAGatewayThatNobodyVouchesForServesThePastAndTakesPayments` had demanded the old answer of a gateway that is cut off, and now demand it only with a token or `allow_stale=true`. So does the drill `cut-off`.

**Cost.** With 70% of the weight out of reach, a new client needs `allow_stale=true` for blocks and receipts that are not final.
