package blocks

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply to every bound
// below.
//
// # Chunks
//
// These frames travel on the bulk lane. An index is below 16,384.
//
//	stream = work:16 | base:32 | attempt:u32 | height:u64
//	chunk  = 0x20 | stream | index:u32 | signature:64 | length:u32 | payload (up to 1 MiB) | [route]
//	route  = length:u32 | bitmap of signers | count:u32 | follower keys:32 each (up to 64)
//	ask    = 0x22 | stream | count:u32 | indexes:u32 each (up to 32)
//	routed = 0x23 | tree | signature:64 | length:u32 | chunk, without a route
//	tree   = count:u32 | (signer's index:u32 | route) each (up to 21)
//
// The turn's producer signs `"quillway/chunk/v1" | chain_id | stream | index | SHA-256(payload)`. A route counts only when
// it comes from the producer itself. A node that is given a route sends the frame, without the route, to everyone named in
// it. An ask is answered with chunks, or not at all.
//
// A busy producer sends `routed` frames instead, and signs `"quillway/tree/v1" | chain_id | the chunk's first 133 bytes |
// SHA-256(tree)`. Such a frame counts from any signer. A signer with a route in the tree passes it on, once: whole to the
// children that have routes too, and as the bare chunk to the rest.
//
//	payload = restart:flag | transfers, end to end
//
// A producer puts at most 48 KiB of transfers in a chunk. A block's transfers are those of its chunks in order, from the
// last one with `restart` set, or from the first. A node whose chunks do not give the header's transfer root fetches the
// block in runs, and holds nothing against the producer.
//
// # Bounds: blocks on their way
//
//   - `0x20` chunk, `0x23` routed. From: The acting producer and signers. Time: One signature for each new chunk. A forger
//     goes unheard for 10 s. Memory: For each stream 16,384 chunks, and twice `max_block_bytes`. The node sends: 8 copies of
//     a stream, and 128 KiB for each listener. A heavy signer sends up to 32 more of the first 16 MiB.
//   - Chunks that come early. From: Members. Time: Kept for 3 s. Memory: 16 MiB and 256 frames. Whoever has most loses its
//     oldest.
//   - `0x22` ask. From: Anyone. Time: 32 look-ups. The node sends: A member gets each chunk once: 2 to 10 copies of a stream
//     for whoever asks first, and 4 more shared by weight. Strangers share 32 MiB a second, and get none from the producer.
//   - `0x51` progress. From: Signers, to the producer. Time: No check. Memory: One number for each signer.
//   - `0x50` switch. From: Anyone. Time: A pairing. After a false one the sender loses its link for 5 s. Memory: The last
//     eight that a quorum has approved, saved at most twice a second. The node sends: The same frame, to the producers,
//     after each of 16 blocks and then every 16th, or every 8 s while no block comes, until one includes it. A gateway
//     passes one on to the signers at most once a second. A signer calls each of the next signers twice a second.
//   - `0x52` vouch. From: Signers, to producers. Time: No check. Memory: One time for each signer and switch.
