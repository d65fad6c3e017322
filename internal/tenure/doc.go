// Package tenure holds the rules by which nodes agree on blocks: who may propose the next one, how signers sign
// it, and what a node must do after a restart. The pages in docs/protocol give the attack behind each rule.
//
// # The idea
//
// One producer at a time has a turn, in which it proposes block after block. Signers vote on each block in three
// steps: they pledge, lock and sign. Each step needs a quorum, which is 70% of the signers' weight. If the
// producer fails, each signer says that it is ready for the next producer in the ranking. A quorum's readies make
// a mandate, which opens that producer's turn.
//
// For example, A is the producer and the tip is block 40. A proposes block 41, a quorum pledges for it, a few
// signers lock on it, and then A dies. Within a second every signer says ready for B, and B makes the mandate. The
// signers report their locks to B, so B proposes the same block 41 again in place of a new one. It is pledged,
// locked and signed, and B goes on to block 42.
//
// # A pure machine
//
// The rules touch no clock, socket, disk or goroutine, and never see a transfer. The caller gives [Machine.Step]
// the time and an [Event]. It gets back an [Output], which is a record to save and effects to carry out once the
// record is on disk. So no vote can be sent unsaved, and the simulator runs the very code that a node does.
//
// A step has two halves. The event only adds to what the machine knows. Then act does whatever that knowledge now
// allows. So no handler needs a case for each order in which messages might arrive.
//
// # Where to look
//
//   - vote.go has the three steps, and record.go what a signer must remember of them. Safety rests on these two.
//   - height.go holds what is known of the next block, and lead.go is the producer's side.
//   - tally.go adds votes up, and teller.go says who is sent them.
//   - watch.go decides that a producer has failed. backlog.go adds gateways' complaints, and pace.go checks dates.
//   - turn.go asks for the next turn and enters it, and mandate.go adds the readies up.
//   - recovery.go brings a node back after a start, and status.go spreads whatever a peer has missed.
//   - evidence.go remembers who has lied.
package tenure
