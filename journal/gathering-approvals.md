# Gathering approvals

**The problem.** A change of 200 signers' settings took about 140 files, each sent by an operator to whoever submits.

| Option | Verdict |
|---|---|
| Signers push approvals to gateways, which offer the change at 70% | Not built. It would skip `submit`'s checks, and one of those prevents a loss: that the next keepers have every block which signers have dropped. Nobody could choose the moment either. |
| Operators post approvals to gateways, which keep them | A new route that costs a stranger's request a pairing, and state that a restart loses. |
| **`submit` and `show` ask the signers** | Chosen. They already dial the members to ask who is ready. Nodes keep no tally, and check nothing. |

`approve` leaves the file in `data`, and the signer reads it twice a second, so a stranger's call does no work on disk. The call names the proposal's hash, so nobody else learns that a change is under way. The caller checks each reply as it does a file.

Files stay, for keys that are offline and for signers that the submitter cannot reach. So nothing was deleted. The proposal itself still travels as one public file.

[Address records](address-records.md), by which a member announces its own new address, came later.
