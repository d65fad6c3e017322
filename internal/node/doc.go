package node

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply to every bound
// below.
//
// # Frames and files of the node
//
//   - switch. Lane: bulk. From, to: gateway or producer, signers; gateway or signer, producers. Layout: `0x50 | switch`.
//   - vouch. Lane: votes. From, to: signer, producers. Layout: `0x52 | hash`: that of the approvals of a switch whose
//     signers have just said that they could sign.
//   - progress. Lane: votes. From, to: signer, producer. Layout: `0x51 | turn | height:u64 | checked:u32`: how many of a
//     stream's transfers it has checked.
//
// The file `evidence` is `SHA-256(0x00 | body)` and then the body: a list of evidence, and a list of the mandates that
// contradict their base blocks. One that is damaged or cannot be read is renamed to `evidence.N.unread` before the next is
// written, with `N` counting from 1. The node tries those files at each start, and every 10 s while one fails. It adds
// whatever proofs they give.
//
// The file `changes` is a list of the approved switches that wait. The node checks each again when it starts, and ignores a
// damaged file.
//
// # The roll call
//
// A gateway calls each signer twice a second with the single byte `0x5e`, and other gateways too while it is out of touch or
// in doubt. The reply is `height:u64 | signed:u64 | final:u64 | anchored:u64 | base:u64 | catching_up:u8 | in_touch:u8 |
// forwards:u8`. `signed` is the highest block that the peer has signed, which may be confirmed without its knowledge,
// `final` and `anchored` are its final and anchored heights, and `base` is the height to which it has read the base chain.
// `forwards` says that a gateway will pass the asker's batches on.
//
// A gateway that hears too few signers calls other gateways with `0x5b | nonce:32`. Each of those calls the signers with
// `0x5c | nonce:32`, and replies with a list of their answers. An answer is `signer:32 | report | signature:64`, where
// `report` is the reply to `0x5e`. The signer's node key signs `"quillway/reach/v1" | chain_id | nonce | report`.
//
// For `quillway doctor`, a node calls each signer and producer with the single byte `0x5f`. Signers also use it to put off a
// switch.
//
//	condition = phase:u8 | height:u64 | base_height:u64 | time_ms:u64 | base_read:u8 | needs_accounts:u8 | lost_votes:u8 | halted:u8 | disk_full:u8 | vote_key:96 | fetching:u64
//
// The phases, from 0, are asking, catching up, sitting out, wary and active. `fetching` is the highest block whose transfers
// a signer is still fetching, or 0.
//
// # Bounds: reports
//
//   - `0x5b` ask around. From: Anyone, to a listed gateway. Time: A call to each signer, for at most 600 ms. One round at a
//     time for each known gateway, and one for all strangers together. Memory: The answers. The node sends: 256 KiB.
//   - An answer to `0x5b`. From: A known gateway. Time: One signature is checked for each signer. Memory: 256 KiB.
//   - `0x5c` signed reach. From: Anyone, to a signer. Time: One signature. The node sends: 1 KiB.
//   - `0x5d` release, `0x5e` reach, `0x5f` condition. From: Anyone. Time: No work on disk. The node sends: 1 KiB.
