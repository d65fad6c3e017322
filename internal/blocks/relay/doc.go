// Package relay spreads a block from the producer to every node, while the block is still being filled. The block
// travels as a stream of signed chunks. The package knows who signed a chunk and where it belongs, and nothing of
// what is in it.
//
// # The idea
//
// A copy for each of 200 signers would swamp the producer's uplink. So the producer sends each chunk to 15
// signers, its relays, and tells each which neighbours to pass it on to. It guesses who are neighbours from their
// round trips.
//
// For example, a region has 40 signers and gets three relays. Each of the other 37 is given to two of the three.
// If one relay is dead or hostile, everyone still gets the chunk. If two are, a third of the region misses it,
// sees the gap when the next chunk comes, and asks a neighbour.
//
// Relays are drawn afresh for each chunk, by weight, and so are the neighbours that a node asks. That is because
// liars are bounded by weight and not by number.
//
// Chunks are only a head start. A node that cannot put the proposed block together from them fetches it with
// package catchup, so a failure here costs time and nothing else.
//
// # Where to look
//
//   - publish.go sends a chunk, down a tree that tree.go draws.
//   - deep.go draws a deeper tree, which spares a busy producer's uplink.
//   - receive.go checks a chunk and passes it on. early.go holds those that come before their turn is known.
//   - repair.go asks for missing chunks.
//   - budget.go bounds what a hostile producer or asker can make this node send.
package relay
