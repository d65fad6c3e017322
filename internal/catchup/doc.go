package catchup

// Layouts are in the notation of docs/reference/formats.md. The limits in docs/reference/bounds.md apply to every bound
// below.
//
// # Catching up
//
// Every request is a call with one layout; fields that its kind does not use are zero. An empty reply says that the peer
// lacks what was asked for. A list is a `u32` count and then its items. A list of heads ends at 2,048 items, or after the
// one that takes it past 4 MiB.
//
//	request = kind:u8 | height:u64 | hash:32 | number:u64
//
//   - `0x40` heads. Asks for: `number` heads from `height` on. Reply: a list of signed heads, rising. Checked against: their
//     certificates, and the valid anchors.
//   - `0x41` trace. Asks for: the head with `height` and `hash`, its ancestors down to `number`, and as many descendants as
//     fit. Reply: a list of heads, rising, with no certificates. Checked against: `hash`, and each head's parent.
//   - `0x42` run. Asks for: run `number` of the block with `height` and `hash`. Reply: a run. Checked against: the transfer
//     root and the count in that block's header.
//   - `0x43` offers. Asks for: the snapshots that the peer can serve. Reply: a list of at most 8 `height:u64 | pieces:u32`.
//     Checked against: nothing: it is only a hint.
//   - `0x44` piece. Asks for: piece `number` of the snapshot at `height`. `hash` is a summary of what the asker
//     holds of it. Reply: the piece, or its difference from that, as in package accounts. Checked against: the state root in
//     that height's head.
//   - `0x45` links. Asks for: the links of the final anchors from base height `height` on. Reply: a list of links, in base
//     order. Checked against: the anchors on the base chain.
//   - `0x46` link. Asks for: the link from the head at `height`, which has `hash` unless that is zero, to height `number`.
//     Reply: a link. Checked against: its head's history root.
//   - `0x47` hashes. Asks for: those of the 1,024 blocks from 1,024 × `number` on that are below `height`. Reply: a list of them,
//     and a list that is the path from their root. Checked against: the history root at `height`.
//
//	run  = path:list of hash | count:u32 | transfers, end to end
//	link = base_height:u64 | index:u32 | head | ancestor:32 | path:list of hash
//
// Run `n` of a block is its transfers from number 1,024 × `n` on: 1,024 of them, or all that are left. The roots of the runs
// are the leaves of a smaller tree whose root is the transfer root, and a run's `path` leads up that tree. An empty block
// has no runs.
//
// A link's `path` leads from the block `ancestor`, at some lower height, to `head`'s history root. In a list that height is
// the last valid anchor's, and the first two fields say which of a base block's counted anchors is `head`'s. Nodes keep a
// link for each valid anchor, and for each that skips a switch. The link from a block to the one before it holds the peaks
// of that one's history.
//
// Trace and run are answered for a block that is held and not yet certified, too; and trace for an anchored rival whose
// heads the peer has kept. A signer that lacks a head which it may have signed refuses a trace or link, and gives no empty reply.
//
// A signer learns which blocks it may drop with a request of the kind `0x4e`, whose `height` is where its bodies begin. The
// reply is not proven.
//
//	custody = keeps_all:u8 | bucket:32 | first:u64 | last:u64 | holes:list of (first:u64 | last:u64) | archived:u64
//
// The peer has the transfers from `first` to `last`, but for at most 32 holes. `keeps_all` is set only by a gateway whose
// bucket is outside its `data`, and `bucket` is that bucket's name, or zero if it cannot tell. As far as the peer knows,
// every block below `archived` is in a bucket. That spares a signer from fetching a block, and never lets it drop one. From
// a signer, `bucket` is zero unless all the listed gateways that keep history share one. It is then the SHA-256 of that
// bucket's name and of every listed gateway's key, in the settings' order.
//
// From rule version 4 a signer audits a keeper with the kind `0x71`, which names a block by `height` and `hash`. The keeper reads
// from its bucket the run with that `number`, modulo the block's runs. An empty reply is a failure.
//
//	sample = 1:u8 if the block is given up; else 0:u8 | header | run
//
// # Bounds: serving those who catch up
//
//   - Queues for serving. From: Anyone. Time: Two answers at a time near the tip, two for history, and 16 from a bucket.
//     The peer that has lately cost least goes next. Memory: 16 requests for each link. The node sends: 256, 64 and 64 MiB a
//     second. Each answer counts 16 KiB besides its size.
//   - `0x40` heads, `0x41` trace, `0x45` links. From: Anyone. Time: 2,048 heads, each charged as 2 KiB. Memory: The reply.
//     The node sends: 6 MiB.
//   - `0x42` run. From: Anyone. Time: Its block is read and hashed once, and whoever causes that is charged half the block's
//     size. Memory: For each queue 32 blocks, and 64 MiB besides the newest. The node sends: 235 KiB.
//   - `0x43` offers. From: Anyone. Time: No work on disk. The node sends: 1 KiB.
//   - `0x44` piece. From: Anyone. Time: The piece is read and hashed, and charged as at least 1.5 MiB. Memory: 13 MiB. The
//     node sends: 3 MiB.
//   - `0x46` link, `0x47` hashes. From: Anyone. Time: A few segments of hashes, charged as 512 KiB. Memory: The reply. The node sends: 1
//     MiB.
//   - `0x4e` custody. From: Anyone. Time: A look at 4,096 segments in memory. It can have the gateway read its bucket back
//     once, at one segment in 8 block intervals. The node sends: 1 KiB.
//   - `0x71` audit. From: Anyone. Time: One run is read from the bucket, in that queue. The node sends: A header and 235 KiB.
//   - An answer about custody. From: Listed gateways and signers, to a signer. Time: Of the blocks in its 32 holes, the
//     signer reads the empty ones that it keeps, and one more. Memory: 1 KiB.
//
// # Bounds: catching up
//
//   - A claim of a height. From: Anyone. Time: One round of asking at a time. Members that claim it are asked before
//     strangers. Memory: 4,096 peers' claims. The node sends: A request.
//   - A head and its certificate, unasked. From: The acting producer, under a window. Time: A hash; and their checks once the
//     node lacks three in a row. After a false one that producer goes unheard for 10 minutes. Memory: 512 heads, none with a switch.
//   - Silence, or a slow answer. From: Whoever was asked. Time: A fixed wait: 150 ms near the tip, 1 s in a replay and 1.5 s
//     for a piece, plus the answer's time at 8 MiB a second. Then a peer drawn by weight is asked too. Memory: 16 calls for
//     each part, and 32 runs or 16 pieces at a time. The node sends: A request.
//   - Silence from everyone. From: Whoever was asked. Time: A round ends after 3 s, plus its window's time at 128 KiB a
//     second, unless an answer that is still being checked proves good. Its caller then draws again. With answers of 256 KiB
//     or more, each second copy that is on its way adds its time too, and those are asked for ever more seldom.
//   - A certificate for a block that nobody has. From: Whoever has 70% of the keys of the node's tip, retired ones too.
//     Time: 100 searches at one tip, and then 5 a second. None for a block that the anchors rule out, or while an anchor
//     that may do so waits for its heads. The node sends: A request for each.
//   - A false answer. From: Whoever was asked. Time: A pairing, or one run's hashes. The next peer is asked no sooner than
//     150 ms after that one was.
//   - A block's size. From: Its producer. Time: In proportion to its size. Memory: As many transfers as any settings allow
//     in a block: at most 182 MB. A replay holds 32 blocks or 64 MiB, and at least two blocks.
//   - An offer of a snapshot. From: Anyone. Time: A survey takes 3 s at most. A false offer costs 27 s, and two are tried.
//     Strangers' offers count only if no member is connected. An offer needs a third of the connected weight if replay would
//     also do, unless the node has been behind an anchor for three minutes. A fetch that at most 30% of all the signers'
//     weight backs is given up within 25 s once more back another. It is also given up after a minute if another member
//     claims to be ahead. Each peer has one such turn in a lap, and turns double after a lap in which one ran out. Memory: 8
//     for each peer.
//   - Heads of a rival chain. From: Anyone who has 70% of some set's keys. Time: No signature is checked. Memory: 8 chains
//     at once, each with 128 MiB of hashes and 2 MiB of heads.
