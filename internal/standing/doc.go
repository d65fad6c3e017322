package standing

// # Frames
//
// All take the votes' lane. The layouts are in the notation of docs/reference/formats.md.
//
//	question      = 0x54 | nonce:16 | relayed:u8
//	answer        = 0x55 | nonce:16 | report | optional (signer:32 | signature:64)
//	relay request = 0x56 | nonce:16
//	report        = height:u64 | anchored:u64 | final:u64 | base:u64 | last_signed:u64 | catching_up:u8 | in_touch:u8 | forwards:u8 | unfit:u8
//
// Only the answer to a relayed question is signed. The signer's node key signs `"quillway/answer/v1" | chain_id | nonce | report`.
//
// # Bounds
//
// The limits in docs/reference/bounds.md apply too.
//
//   - A question. From: anyone. Time: no work on disk, and one signature if it was relayed. The node sends: one answer,
//     and at most 125 a second to one peer, or 8 to a signer.
//   - An answer. From: anyone. It is dropped unless it repeats a nonce of the last 3 s. Time: for each gateway that was asked
//     to relay that round, one signature is checked for each signer. Memory: 16 claims for each signer.
//   - A poll, for a proof of the present. The gateway begins at most five a second. Time: one signature is checked for each
//     signer, and as many again for each gateway that was asked to relay it.
//   - A relay request. From: anyone, to a listed gateway. Memory: one nonce for each link. The node sends: at most as many
//     rounds for all askers together as it may begin for itself. A signer takes one only from a listed gateway, and begins at most
//     eight rounds a second.
