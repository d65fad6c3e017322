package blocks

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply to every bound
// below.
//
// # Chunks
//
// Package relay carries a block's chunks, and has the layouts and bounds of its frames. Each chunk is a payload:
//
//	append  = 0x00 | transfers, end to end
//	restart = 0x01 | transfers
//	carry   = 0x02 | stream | edition:u32 | count:u32     only as the first chunk
//	supply  = 0x03 | place:u32 | transfers
//
// A chunk has no rows of bulk transfers: each node makes them from the bulk. A block's transfers are those of its chunks in order, from the last restart, or from the first. A carry stands for the first
// `count` transfers of an earlier turn's stream, and a supply gives some of those. Both need rule version 2. A node whose
// chunks do not give the header's transfer root fetches the runs that it lacks, and holds nothing against the producer.
//
// # Bounds: blocks on their way
//
//   - `0x51` progress. From: Signers, to the producer. Time: No check. Memory: One number for each signer.
//   - `0x57` holdings. From: Signers, listed gateways and standing producers, to the acting one. Time: No check.
//     Memory: One for each. The node sends: Each carried transfer once, as stripes.
//   - `0x50` switch. From: Anyone. Time: A pairing. After a false one the sender loses its link for 5 s. Memory: The last
//     eight that a quorum has approved, saved at most twice a second. The node sends: The same frame, to the producers,
//     after each of 16 blocks and then every 16th, or every 8 s while no block comes, until one includes it. A gateway
//     passes one on to the signers at most once a second. A signer calls each of the next signers twice a second.
//   - `0x53` far behind. From: Members, who are then sent no stripes for 2.5 s. Memory: One time for each member.
//   - `0x7a` approval. From: Signers, to listed gateways. Time: One pairing for each signer and epoch. Memory: One signature for each signer.
//   - `0x52` vouch. From: Signers, to producers. Time: No check. Memory: One time for each signer and switch.
