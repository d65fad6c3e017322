# A convicted producer that alone reached a quorum made no block

[The ring](../ring.md) fixed this: it counts failed hand-offs across elections. The rest of this page is of the rules before it.

**Found by** the tester who checks the promises, on real processes.

**How it showed.** A producer had been convicted of equivocating. In a later cut only it reached a quorum, while each signer still reached some other producer. In two runs no block came for over 10 s, until the cut ended. Nothing was lost.
In the simulator, with an election every 2 to 5 s, no block came in two minutes. With no election one came within 16 s, and with no conviction within 2 s.

**Cause.** Signers end a convicted producer's turn at once, unless a hand-off to every ranked producer has failed. `lapFailed` counts the hand-offs of one election, so each election begins that lap again.
The other producers' timeouts probably double meanwhile, which makes the lap longer.

**No fix was tried.** One could count the failed hand-offs since the last block, across elections. `lapFailed` also decides who is passed over and how timeouts grow, so that change needs the searches for hostile producers run again.

**Test.** `TestAConvictedProducerCarriesOnIfNoOtherReachesAQuorum` is expected to fail.
