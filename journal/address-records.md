# Address records

**The problem.** A member that moves dials those that stayed, but two that have both moved know only each other's old addresses. The change of signers that would record the new ones may need both their votes. Nodes used to wait 30 s, and then ask a member where it saw the other connect from. That failed behind NAT, and when no member had stayed, and each restart forgot the answer. Operators then had to put each other's addresses into their configs.

**What was built.** Each node signs `chain id | key | sequence | advertised | address`. It gives that record to the members that it has links with, and asks them for the records of members that it has no link with. The book of records is saved in `data`, and keepers copy it to their buckets.

**Deleted:** `peer/moved.go`, with its call and the port in the TLS certificate, and the advice to edit `peers`. `--address` stays. A new node with only the genesis needs one listed address that still answers, and a private network tells `submit` no record, since that dials under a key that it throws away.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do records spread? | Pulled, for the members that are missing | Gossip to all, at one record a minute. At 200 members each record costs 40,000 frames. And a relay that replays a member's old records in rising order takes each minute's turn, and so holds the true one back. With pulling, a limit on records is not needed. |
| What does a node sign? | `advertise`, or else its port at the IP address that most members see | Only `advertise`: a move used to need no setting at all. The socket's own address: in a cloud that is a private one. `init` does not write `advertise` for a signer, since the release before refuses it, and a stale one is worse than none. |
| One address or several? | One. It may be a name with many. | A list multiplies the dials that a liar can cause. |
| Which addresses may a record name? | Private or loopback ones only if the member is listed at such a one. Names are resolved first. | The old test went by who brought the address. With signed records an honest neighbour on the same private network brings a distant liar's too. |
| How often is a record dialled? | After 2 s with no link, and then after pauses that double to 30 s. However the record changes, once in 15 s after a burst of six. | The pace of listed addresses, about once in 0.6 s, at which 200 nodes would send a bystander over 300 connections a second. But the slow pace alone would keep two movers apart for 30 s after a partition. So an IP address at which the member has proved its key is dialled each second. |
| Who is told a record? | Members. On an open network, anyone if it was advertised. | Telling anyone all of them would show where a signer behind a proxy really is. Telling nobody would leave partners' gateways and `submit` with the old addresses. |

**Old disks and wrong clocks.** The sequence is the clock. Each answer shows the caller the newest record of its own that the peer holds. If that names another address, the caller signs one above it. So a clock that was years ahead costs one more second.

**A lying relay** cannot forge a record, and an old one loses to any newer. Each question goes to a member drawn at random. It can lie about where a node connects from, and is outvoted by any two honest members.

## Figures

The drill `moves` has 5 signers, 3 producers and 2 gateways, with 250 ms blocks and 100 transfers a second. It ran four times on real processes, on three cores, three of those runs at once. Times count from the restart.

| Scene | First block | Every signer has every link |
|---|---|---|
| 40% of the weight and all producers move behind NAT | 3.6 to 4.1 s | 4.2 to 6.4 s |
| All the others then move, with no `advertise` | 6.2 to 7.1 s | 7.4 to 8.5 s |
| Every node then loses `data`, so only the buckets know an address | 7.0 to 7.6 s | 7.2 to 8.1 s |

Twenty more runs, five at once on the same three cores, all passed. Their worst first blocks came after 7.6, 10.8 and 15.3 s, and the last links after 10.6, 15.4 and 24.5 s.

The old search began only after 30 s, and had no way through any of these scenes; that is from reading it, and it was not run. Nothing was measured with 200 members.

## Limits

- A thief with a node's key could sign the highest sequence, and so pin a false address. [That is fixed](bugs/bug-e266838b-K17.md).
- If two movers each hold a record of the other from a clock that was ahead, and no member that both reach holds either, neither learns that it must sign a higher one.
- If every member moves at the same moment, nobody has anybody to tell. Each node then needs one common member under `peers`.
- A listed name that no longer resolves counts as private, since a lost region takes its private DNS along. Whoever controls that name could point it anywhere as it is.
- The release before refuses the call, so a mover that runs it is found only by the members that it can dial itself.
