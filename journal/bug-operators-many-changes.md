# After about 375 changes of 200 signers, no operator could propose another

**Open** for clients that know only the genesis.

**How it showed.** After 380 changes of a set of 200 signers, `signers show`, `signers export`, `settings show` and `settings propose` failed with "its reply is too large". So did `balance`, with an empty cache. Blocks went on, and nothing was lost.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** `/v1/signers`, and a proof for a client that knows no change, carry every change in one reply, at about 90 KB each. Clients [bound a reply](bug-clients-4.md) at 32 MiB, so that no gateway can fill their memory.

**Fix.** The Go client allows 256 MiB for `/v1/signers`, which only the operators' commands ask for. So changes can go on, and `signers export` can still make the list that spares wallets those bytes.

**Cost.** A lying gateway can make an operator's command, or a caller of `Signers`, read 256 MiB.

**What is still open.** A client with no such list and no cache still cannot get its first proof. The operators' commands end at about 3,000 changes, by calculation.
A whole fix would fetch the changes in pages, which needs a new call in the API and a change to all three clients. It was not written. To raise every wallet's bound instead would let any gateway exhaust a phone's memory.

**Tests.** `TestOperatorsCanListHundredsOfChangesOfSignersAndShipThem` and `TestTheListOfSwitchesMayBeLongerThanOtherReplies`. `TestAClientThatKnowsOnlyTheGenesisCanFollowHundredsOfChangesOfSigners` is expected to fail.
