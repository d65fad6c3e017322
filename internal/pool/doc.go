// Package pool holds transfers on their way from a wallet to a block. docs/protocol/overload.md gives the attacks
// behind its rules.
//
// # The idea
//
// There is no gossip, and nothing here is on disk. One party is responsible for each transfer: the gateway that
// accepted it.
//
//   - A gateway's [Outbox] keeps the transfer, and sends it to every producer that may lead next, until a block
//     confirms it or rules it out.
//   - A producer's [Pool] holds what listed gateways send it, and deals that into blocks. It may forget anything,
//     because the Outbox will send it again.
//
// Both sort each sender's transfers into two kinds. Say that Ana's next nonce is 7, she has 100, and four payments
// of 40 are waiting, with nonces 7, 8, 9 and 11. Then 7 and 8 are executable: they could go into the next block as
// things stand. 9 is queued for lack of funds, and 11 behind a missing nonce. Queued transfers cost an attacker
// nothing to make, so they get only part of the room, and are the ones to be evicted.
//
// A gateway complains of a producer that leaves executable transfers waiting. But a flood must not get an honest
// producer blamed. So the Outbox picks a limited rate of them, from its clients in turn, and calls those owed. The
// rest are spare. Owed transfers go first everywhere, and while blocks are full the producer answers only for
// them.
//
// Every rate, room and share here counts a transfer by its weight (ledger.Transfer.Weight), which is 1 for a plain
// payment. So a sender gains no memory, bandwidth or signature checks by making its transfers long.
//
// The package reads accounts but never decides what is valid: a block's draft does. A node gives its Outbox or
// Pool every frame from 0x30 to 0x3f, through Receive, and every signed block, through Committed.
//
// # Where to look
//
//   - sender.go and pending.go sort the executable from the queued, for both sides. Start there.
//   - At a gateway, outbox.go takes transfers in, and admission.go refuses what blocks cannot take. promise.go
//     picks what is owed. forward.go and forwarder.go send it all.
//   - At a producer, pool.go takes batches in, source.go keeps each gateway's apart, and take.go fills a block.
package pool
