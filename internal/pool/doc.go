package pool

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply to every bound
// below.
//
// # Frames of the pool
//
// All go on the bulk lane. `transfers` is `count:u32` and then that many transfers, end to end.
//
//   - batch. From, to: listed gateway, producer; or any gateway, a listed one. Layout: `0x30 | serial:u64 | owed:u8 |
//     transfers`. Most transfers: 1,024.
//   - ack. From, to: the receiver of a batch, its sender. Layout: `0x31 | serial:u64 | full:u8` (1: send it again after the
//     next block).
//
// `owed` is 1 if the gateway has picked these transfers for its promised rate, and otherwise 0. A gateway that receives a
// batch ignores it, and picks for itself. A producer ignores, and does not acknowledge, a batch from a peer that is not
// listed. A batch whose transfers cannot be read is acknowledged as an empty one. A bulk transfer's outcome is ignored.
//
// # Bounds: transfers on their way
//
// Every rate, room and share counts a transfer by its weight (ledger.Transfer.Weight). The figures are for the default
// promised rate. Package budget says how they grow with a higher one.
//
//   - `0x30` batch, to a producer. From: Listed gateways. Anyone else's is dropped unread. Time: 1,024 signatures, on all
//     cores but one. Gateways take turns. A forger loses its link for 10 s. Memory: 65,536 unchecked transfers for each
//     gateway, and 524,288 for all. The node sends: An ack of 10 bytes.
//   - A batch that is called owed. From: Listed gateways. Time: Twice the promised rate counts as owed, with a burst of 12 s
//     of the rate. The rest is spare. Memory: 12 s of the promised rate for each gateway. The oldest makes way.
//   - A producer's pool. From: Wallets, through listed gateways. Time: A transfer costs the same however long any queue is.
//     Work for many lets go of the lock after 1,024. A call of Take ends after 65,536 refusals. Memory: 1,048,576 spare transfers, or three of the largest blocks if
//     that is more, at about 700 bytes each. Half may be queued, and the last eighth is for gateways with less than an equal
//     part. 8 at one nonce, and 8 with one ref, for each gateway and class. A transfer that several have sent counts for each of them.
//   - `0x30` batch, to a listed gateway. From: Anyone. Time: 1,024 signatures, in turn with wallets', within 1.5 s. Memory:
//     As one client of the outbox for each address; a listed or named gateway counts as 64. The node sends: An ack.
//   - A gateway's outbox. From: Wallets. Time: As a pool. Each block, or half second if that is longer, also costs a step for each client that has something
//     pending. Memory: 524,288 transfers. Queued ones are admitted to half, and the farthest make way when room is needed;
//     4 at one nonce or with one ref, and 131,072 nonces ahead. Less while blocks are full. 131,072 unchecked.
//     Of those that blocks have ruled out, the last 65,536 or 64 MiB, and as much again of bulk transfers. The node sends: Each transfer goes to
//     at most 6 producers and a detour: when it comes, when it becomes executable, and when it becomes owed. A close that
//     comes in a stall goes once more, first. A queued one goes again to the acting producer, once in a turn.
//     So do the others if the oldest is overdue; among quick blocks, only if blocks have stopped taking the oldest.
//   - `0x31` ack, or none. From: Counts from those that a gateway sends to. Time: A look through at most 2,048 batches.
//     Memory: 32,768 transfers that are not acknowledged, for each of them. The node sends: A refused batch goes again once
//     a block. A silent peer gets one batch in 1.5 to 12 s. A new link gets the whole outbox, as fast as it acknowledges.
