package archive

// # The layout
//
// Heights in names have 12 digits, and hashes are the first 16 bytes of a SHA-256 in hex.
//
//	segments/FIRST/manifest           64 blocks, from a multiple of 64; the first segment begins with the genesis
//	segments/FIRST/partial-MISSING    a manifest that lacks some blocks' transfers; it counts only if the other is absent or damaged
//	segments/FIRST/blocks-HASH        their pages, in objects of about 16 MB
//	segments/FIRST/index-HASH         their index, in parts; the hash is that of the part's directory
//	segments/FIRST/rival-ROOT         the manifest that a rival chain had there; nothing reads it
//	spares/FIRST                      a copy of the segment's whole manifest, which a Backup reads if that is damaged (spares.go)
//	end                               height:u64 | its complement:u64; the tail has gone at least that far (end.go)
//	tail/FIRST-LAST-HASH              blocks that are in no segment yet; the hash is the last block's (tail.go)
//	rivals/FIRST-LAST-HASH            a rival chain's object of the tail; nothing reads it
//	rivals/end                        like end: where an operator last had the bucket end
//	rivals/segments/FIRST/...         its segments, if an operator set them aside (rivals.go); nothing reads them
//	snapshots/HEIGHT-HASH/piece-N     the accounts after that block, as peers send them (snapshots.go)
//	snapshots/HEIGHT-HASH/mandate     that of the block's turn, if the gateway knew it (mandate.go)
//	snapshots/HEIGHT-HASH/manifest    signed head | list of each piece's length:u32
//	links/BASE_HEIGHT                 the links of some final anchors from there on, as peers send them; the last one grows (links.go)
//	addresses                         the members' signed address records, as package peer encodes them (addresses.go)
//	genesis.json                      the network's
//	balances.bin, balances.bin.N      the opening balances, cut into objects of 16 pieces
//	indexes/FIRST-LAST/manifest       4, 16, 64 or more segments' indexes, merged
//	indexes/FIRST-LAST/spare-manifest a copy, which a gateway that starts reads if the first is damaged
//	indexes/FIRST-LAST/index-HASH
//	indexes/FIRST-LAST/checked-KEY    that gateway's signed note that the index is sound (endorse.go), or one byte once withdrawn
//	switches/HEIGHT                   Merkle roots over the blocks of its segment before a change of signers, largest first; proofs use them if that segment is lost
//	transfers/date=DAY/FIRST.parquet
//	damaged-KEY                       that gateway's signed list of what it has yet to make again (table.go); its data has a copy
//	name                              32 random bytes
//	listed                            one byte, by which a listed gateway claims a bucket, which may have no manifest yet
//	guests/KEY/...                    whatever a gateway that is not listed writes in a listed one's bucket, but for the name (guest.go)
//	blank-KEY                         that gateway's signed note of where its archive goes on after lost heads (blank.go)
//	strays/HEIGHT-HASH                a whole block that was on the disk among lost heads; the hash is the block's (strays.go)
//	probe                             random bytes, written only to learn whether a server that fails to read an object works otherwise
//	probe-empty                       nothing, written only to learn whether a mount on which a write hangs takes others
//
// Lists and integers are as in docs/reference/formats.md.
//
//	manifest  = signed | key:32 | ed25519 signature of ("quillway/archive/v2" | signed) | body
//	signed    = chain_id:32 | the body's length:u64 | SHA-256(body)
//	body      = first segment:u64 | segments:u64 | missing:u64 | list of mark | list of part | list of block (64 for one segment, else none)
//	mark      = Merkle root of the segment's block hashes:32 | time of its first block:u64
//	block     = signed head | its object's hash:32 | offset:u32 | list of page length:u32
//	tail      = the list's length in bytes:u32 | list of block | their pages; offsets count from the first page, and no object is named
//	page      = hashes in the path:u8 | path to the transfer root | zstd of up to 256 transfers, end to end
//	part      = first entry | SHA-256 of the directory:32 | the directory's length:u32
//	entry     = key:u64 | place:u64           place = height << 24 | position;  key = kind << 48 | fingerprint
//	a part's object = directory | index pages
//	directory = list of (first entry | end of the page:u32 | SHA-256 of the page:32)
//
// `missing` is 0 but in a partial manifest, whose name has it in 16 hex digits. Its lowest bit stands for the segment's
// first block. A bit is set for each block whose transfers are lacking, which then has no pages, and for the empty blocks
// next to those.
//
// An index page has up to 2,048 sorted entries, each as three varints: how much its key rises, counting from 0; its height,
// above the last entry's if the key is the same and otherwise above the index's first; and its position. A fingerprint is
// the top 48 bits of the id for kind 0, of XXH64(account) for kind 1, and of XXH64(account | memo) for kind 2. From rule
// version 4 it is also that of XXH64(sender) for kind 5, and of the stub for kind 6. Kind 3, with
// fingerprint 0, marks a tenure, and kind 4 marks it again under XXH64(producer).
//
// Four indexes of one size are merged into one, so there are at most three of each size. A look-up tries the largest first,
// and reads a directory and a page of each; then a manifest, and a page of transfers. No segment is ever deleted.
// journal/archive.md has the figures and the reasons.
//
// # What is trusted
//
// The bucket is not. It can cost an answer, which is then `unavailable`, but it cannot change one.
//
//   - A manifest. The signature of a trusted key, over this chain's id.
//   - The blocks' hashes. The `history` root in a header of the gateway's own chain.
//   - Transfers. Their block's `transfer_root`, by a Merkle path that is stored with each page.
//   - An index. The hashes in its manifest; and each place that it gives, against the transfer there. That it
//     leaves nothing out is believed only once it is sound: made by this gateway, or compared with the blocks.
//
// `not_found`, `nonce_used` and a history's last page are given only if sound indexes cover every height below the
// gateway's own index. So a bucket that shows an old state gets `unavailable`. A trusted key can still
// store a certificate that wallets will refuse.
//
// No read is longer than something already checked says that it should be. Of a manifest, the first 256 KiB are read, and
// the rest only if a trusted key has signed for its length. Every request to the bucket has 10 s, and a second more for each
// 256 KiB, and goes on for as long as it moves 256 KiB or ends a sync every 10 s. One that hangs, as on a dead network mount,
// is left behind.
//
// Confirmations never wait for the bucket. A request waits for it 4 s in all; 128 do so at once, and at most 8 of one
// client's. The pages that they fetch are unpacked on at most half the cores (two, if there are few), by clients in turn. A
// wait by id goes on through three new blocks even if the bucket is down. An id that does not exist costs two reads of each
// index, which S3 charges for.
//
// # Bounds: a gateway's bucket
//
//   - An object. From: Whoever can write to the bucket. Time: 10 s, and at most as much again for each 256 KiB. Memory: 256
//     KiB of a manifest, 64 KiB of a directory, and 63 KiB for each page. With a trusted key, a manifest may have 16 MiB and
//     2 KiB for each segment of the chain.
//   - A refusal, or a listing. From: The bucket's server. Time: 10 s. Memory: 64 KiB of a refusal, and 4 MiB of each page of
//     a listing, which keeps 100,000 names of 255 bytes.
//   - A request that hangs. From: The bucket. Time: It is left behind at its limit. Memory: 16 threads for one object at each
//     try, and 1,024 threads and 256 MiB of writes in all; after that, requests fail at once. While one write hangs, another
//     object's waits for an empty one to succeed.
//   - A hole that nobody can fill. Time: One segment at a time, and each at most once in 16 s. Memory: About 300 bytes for
//     each segment. The node sends: A call for one block to each peer.
