package history

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply too.
//
// # Borrowing history
//
// A gateway with no archive calls the keepers. Fields that a question's kind does not use are zero.
//
//	question = 0x60 | kind:u8 | subject:32 | memo:bytes | ref:16 (in kind 5 only) | low:u64 | high:u64 | backward:flag
//	           | limit:u32 | above:u64 | places:list of u64
//	loan     = lacks:(first:u64 | last:u64)? | places:list of u64 | low:u64 | high:u64 | proofs:list of proof
//	proof    = signed | history path:list of hash | transfers:bytes | page's path:list of hash
//
// `low`, `high` and `places` are each a height times 2^24, plus a position. `lacks` says that the keeper has no archive,
// or that its operator has given those blocks up. Any other failure is a refusal of the call.
//
//   - `0` find. Asks for: the place of the transfer whose id is `subject`. Checked against: the transfer there. No denial
//     is believed.
//   - `1` history. Asks for: up to `limit` places of the account `subject`. The loan's `low` and `high` say how far the
//     keeper has looked. Checked against: the transfers there, and the other keepers' lists.
//   - `2` heads. Asks for: the head at each place, with its path to the history root of block `above` if that is higher.
//     Checked against: that root, and the certificate.
//   - `3` pages. Asks for: the same, and the 256 transfers around each place. Checked against: the head's transfer root.
//   - `4` sent, and `5` ref. Like history, for what the account has sent, or for its transfer with `ref`. They are asked only
//     about blocks of rule version 4, which no keeper has that does not know them.
//
// # Bounds
//
//   - `0x60` question. From: Anyone. Time: 16 at once, for 4 s each, on one core in all. The peer that has lately cost least
//     goes next. Memory: A block for each. The node sends: 512 places, or 16 pages.
//   - Silence, or a false loan. From: A keeper. Time: 300 ms, and then another is asked too. A history needs every keeper,
//     and fails after 4 s. Memory: 4 calls to each keeper, of 6 MiB each.
