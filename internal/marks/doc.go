package marks

// # Frames
//
// Both take the votes' lane. The layouts are in the notation of docs/reference/formats.md.
//
//	vote  = 0x68 | mark | signers:32 | signature
//	proof = 0x69 | mark | signers:32 | certificate
//
// # Bounds
//
// The limits in docs/reference/bounds.md apply too. Both frames are taken only from a present signer, and wait in one queue
// of twice the most signers.
//
//   - A vote. Memory: 12 for each signer. Time: one pairing for each mark that a quorum has voted for. If that fails, one for
//     each of its votes, and the forger is then not heard for a minute.
//   - A proof. Time: one pairing, if its mark is newer than any that is known. A false one costs its sender a minute too.
//   - The node sends: one vote to each producer for each base block. While the chain lacks them, its newest six go to every
//     signer, at first each second and then every 8 s, and a proof to each producer once a second.
