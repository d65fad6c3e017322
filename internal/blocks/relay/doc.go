package relay

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply to every bound
// below.
//
// # Stripes
//
// These frames travel on the bulk lane. An index is below 16,384.
//
//	stream    = work:16 | base:32 | attempt:u32 | height:u64
//	head      = stream | index:u32 | signers:32 | chunk_bytes:u32 | root:32 | signature:64
//	ask       = 0x22 | stream | count:u32 | indexes:u32 each (up to 256)
//	parcel    = 0x24 | head | owner:u32 | count:u32 | path:32 each (up to 10) | length:u32 | pieces
//	whole     = 0x25 | head | length:u32 | chunk
//	subscribe = 0x26
//	hush      = 0x27 | stream | needed:u8 | milliseconds:u32, which name a narrow code and a time, or are both 0 to wake
//	padding   = 0x28 | zeros, which only open a link's window
//
// The turn's producer signs `"quillway/stripe/v1" | chain_id | head`, without the signature. `signers` is the hash of the set
// that will vote on the block. Its weights fix how many pieces each signer owns, and how many rebuild a chunk: see sharesOf.
//
// In a narrow code `signers` is `SHA-256(that hash | needed:u8)`, and narrowShares gives the shares. The chunk's size and the
// settings fix `needed`, so a producer has only the choice between that code and the wide one.
//
// A chunk is padded with zeros, and cut into that many pieces, each a multiple of 64 bytes. The other pieces follow in the
// systematic code that github.com/klauspost/reedsolomon calls CheetahTowerLCH; TestStripesMatchTheirVectors pins it.
// Signers own consecutive pieces, in their order. `root` is that of a Merkle tree whose leaves are the SHA-256 of each signer's pieces.
//
// # Bounds: chunks on their way
//
//   - `0x24` parcel. From: Its owner, or the acting producer if this node is the owner. Time: A hash for each parcel, a signature
//     for each new head, and one decoding for each index. An owner is heard once for each index. A forger goes unheard for
//     10 s. Memory: Each owner's parcels of three full blocks and 256 small stripes; for each stream 16,384 chunks, and twice
//     `max_block_bytes`. A chunk has at most 10 KB for each owner, or 384 KiB if that is more. The node sends: Its own parcel,
//     once to each member. What is still queued when the height or the turn has passed is withdrawn.
//   - Parcels and chunks that come early. From: Members. Time: Kept for 3 s. Memory: 32 MiB and 8,000 frames. Whoever has most
//     loses its oldest.
//   - `0x22` ask. From: Anyone. Time: 256 look-ups. The node sends: The producer, each owner's own parcel once more. An
//     owner, its parcel once to each member that asks, but second copies only to heavy signers and one in eight of the rest. A
//     gateway, 7 copies of a chunk in all.
//   - `0x27` hush. From: Members. Time: It lasts at most 8 s. One waking a second searches the parcels that are kept. Memory: A
//     time for each member and narrow code. The node sends: On waking, first copies of the parcels that it withheld.
//   - `0x28` padding. From: Anyone; honest ones are producers on standby, and send at most 1 MiB. Time: It is dropped unread.
//   - `0x26` subscribe. From: Anyone, to a gateway. Time: It lasts 3 s. Memory: 6 keys. The node sends: Each chunk, to those 6.
//   - `0x25` whole. From: A gateway that is listed or in the config, to a node that the chain does not name. Time: A signature
//     and one coding for each index. Memory: As for a stream above.
