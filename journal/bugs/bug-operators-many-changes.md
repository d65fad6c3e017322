# After about 375 changes of 200 signers, no operator could propose another

**How it showed.** After 380 changes of a set of 200 signers, `signers show`, `signers export`, `settings show` and `settings propose` failed with "its reply is too large". So did `balance`, with an empty cache. Blocks went on, and nothing was lost.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** `/v1/signers`, and a proof for a client that knows no change, carry every change in one reply, at about 90 KB each. Clients [bound a reply](bug-clients-4.md) at 32 MiB, so that no gateway can fill their memory.

**First fix.** The Go client allows 256 MiB for `/v1/signers`, which only the operators' commands ask for. So changes can go on, and `signers export` can still make the list that spares wallets those bytes.

**Cost.** A lying gateway can make an operator's command, or a caller of `Signers`, read 256 MiB.

**Second fix.** A client with no such list and no cache still got no first proof, and the operators' commands would have ended at about 3,000 changes.
Now a client whose proof is too large fetches the changes from that gateway by `/v1/lineage`, 32 at a time, checks each page, and asks again with `known_signers`.
It goes on only after a whole page that is new and true, so a liar cannot keep it by repeating pages or by giving one change at a time. `/v1/signers` takes `known_signers` too.

To raise every wallet's bound instead would have let any gateway exhaust a phone's memory. To ask for pages first would have cost every new client a round trip, on chains that will never need one.

With 400 changes of 200 signers, a new TypeScript client had its first proof in 24 s, and the Python client had paid in 6 s. That is one run each, on three shared cores,
against the test network of `clienttest` on loopback. The sets kept their keys, so only the first needed its proofs of possession checked.

**Third fix.** The round in which a new client [asks every gateway](../client-decision.md#retired-keys) fetched no pages. An honest gateway whose proof was too large counted as silent,
and retired keys fooled the client. The bound of 32 MiB was not the real limit: the round lasts a second, so on a phone's link a few changes were already too many.

Now a gateway whose proof is too large, or has not come in a quarter of the time, is also asked for the one next change of signers (`/v1/lineage?limit=1`), whose size does not grow with the chain's age.
If a gateway gives a change that is true and new, and no block, the client fetches its pages and then asks everyone again. A gateway earns time only with true changes.
One that hangs still costs a second, and one that shows a true change and then hangs costs two.

- To page whenever a reply is too large or too slow would have given every dripping liar 16 s, once a minute.
- To stop at the first proven change is not enough. It retires the genesis's keys, but the thief may hold those of a later set, and show the true changes up to that set.
- To ask for the one change only after the proof has failed would double the cost of a gateway that hangs.
- To ask every gateway for both at once was simpler, and was the first fix. It took a new wallet with two gateways to 6.5 requests, against the target of 4.9 in the drill `shipped-clients`.

The Python client has one gateway, and so no such round.

**What is left.**

- A client reads a reply up to its bound before it turns to pages, which wastes 16 MiB once.
- Changes of the settings alone are not paged, and must fit in the operators' 256 MiB.

**Tests.** `TestAClientThatKnowsOnlyTheGenesisCanFollowHundredsOfChangesOfSigners`, `TestChangesOfSignersThatNoReplyCanHoldAreFetchedInPages`, `TestAGatewayThatRefusesOrRepeatsAPageOfChangesIsPassedOver`,
`TestTheChangesOfSignersComeInPages`, `TestThePythonClientFetchesInPagesTheChangesOfSignersThatNoProofCanHold`, and two in TypeScript's `lineage.test.ts`.
For the third fix, `TestRetiredKeysOfAnySetFoolNoNewClientWhoseHonestGatewayCannotSendAWholeProof`, `TestAGatewayThatShowsOneTrueChangeAndThenHangsCostsOneSecondMore`, and three in `accounts.test.ts`.
For the first fix, `TestOperatorsCanListHundredsOfChangesOfSignersAndShipThem` and `TestTheListOfSwitchesMayBeLongerThanOtherReplies`.
