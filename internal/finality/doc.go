package finality

// Layouts are in the notation of docs/reference/formats.md.
//
// # A node's finality folder
//
// Each of its three files is the SHA-256 of a body and then the body, and is replaced whole. A damaged one is dropped, and
// worked out again from the base chain as far as it can be. A string is a list of bytes.
//
//	final      = height:u64 | base_height:u64 | base_hash:32 | base_work:16     the highest final anchor, and its base block
//	findings   = list of alarm | list of rival | withheld:32                    withheld: the last anchored hash that a quorum lacked
//	precedents = base_hash:32 | list of valid                                   the checkpoint: the first valid anchors, all final; the last one's base block
//	valid      = height:u64 | hash:32 | base_height:u64 | index:u32             index: among that base block's anchors
//	alarm      = kind:string | detail:string
//	rival      = height:u64 | hash:32 | certificate | anchored:u8 | verdict:u8 | list of head | link?
//
// The checkpoint is saved each time 64 more anchors are final. A start takes it only if its base fork and its signed chain
// both hold its last anchor, and otherwise judges every anchor again.
//
// `links/N.log` is a log, like the chain's, of the links of the 1,024 base heights from `N`. It is never dropped.
//
// The verdict is 0 if the rival contradicts a final block, 1 if it forks above the final height, and 2 if its heads could
// not be had.
